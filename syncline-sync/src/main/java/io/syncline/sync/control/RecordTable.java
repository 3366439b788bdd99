package io.syncline.sync.control;

import io.syncline.core.codec.Hash;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.sync.control.ControlProto.RecordBody;
import io.syncline.sync.security.SiteCertificate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The SQL of the {@code records} table. Rows are only appended, dependencies first. */
public final class RecordTable {
  private static final String IN_CHAIN = "kind IN ('MIGRATION', 'MEMBERSHIP')";
  private static final String IS_CERTIFICATE =
      "kind IN ('DEVICE_CERTIFICATE', 'DEPOT_CERTIFICATE')";

  private static final String IS_BLOCK = "kind IN ('RESIDUAL_BLOCK', 'PARTITION_BLOCK')";
  private static final int ENCODED_INDEX = 8;
  private static final int CHECKSUM_INDEX = 9;

  private final Database database;

  RecordTable(Database database) {
    this.database = database;
  }

  static void createTable(Database database) {
    database.executeScript(
        """
        CREATE TABLE records(
          sequence INTEGER PRIMARY KEY, id INTEGER NOT NULL UNIQUE, kind TEXT NOT NULL,
          subject INTEGER NOT NULL, name TEXT, schema_version INTEGER,
          set_digest INTEGER NOT NULL, authority_millis INTEGER NOT NULL, encoded BLOB NOT NULL,
          checksum INTEGER NOT NULL);
        CREATE INDEX records_by_subject ON records(kind, subject, id);
        CREATE INDEX records_by_name ON records(name) WHERE name IS NOT NULL;
        """);
  }

  StorePosition readPosition() {
    return database
        .queryFirst(
            "SELECT *, (SELECT min(sequence) FROM records) FROM records ORDER BY sequence DESC LIMIT 1",
            row -> {
              checkRow(row);
              return new StorePosition(
                  row.getLong(0), row.getLong(CHECKSUM_INDEX + 1), row.getLong(6), row.getLong(7));
            })
        .orElse(StorePosition.EMPTY);
  }

  /** Returns the record's sequence, or 0 if it is not stored. */
  long findSequence(ControlRecord record) {
    return database.queryLong("SELECT sequence FROM records WHERE id = ?", record.getId());
  }

  /** Appends a record that is not stored yet, and returns its sequence. */
  long appendRecord(ControlRecord record) {
    return appendRecord(record, readPosition()).sequence();
  }

  /** Appends {@code record} at the end of a table that is at {@code previous}. */
  StorePosition appendRecord(ControlRecord record, StorePosition previous) {
    StorePosition position = previous.addRecord(record);
    RecordBody body = record.body();
    byte[] encoded = record.signed().toByteArray();
    @Nullable Object[] columns = {
      position.sequence(),
      record.getId(),
      record.getKind().name(),
      record.getSubject(),
      findName(record),
      body.hasChainEntry() ? body.getChainEntry().getSchemaVersion() : null,
      position.setDigest(),
      position.authorityMillis(),
      encoded,
      null
    };
    columns[CHECKSUM_INDEX] =
        RowChecksum.computeChecksum(encoded, Arrays.copyOf(columns, ENCODED_INDEX));
    database.execute("INSERT INTO records VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", columns);
    return position;
  }

  /** The subject of a partition's block is the partition, so the block is found by its name. */
  private static @Nullable String findName(ControlRecord record) {
    if (record.getKind() == RecordKind.PARTITION_BLOCK) {
      return Hash.compute(record.body().getResidualBlock().toByteArray()).toString();
    }
    return record.body().hasCertificate() ? record.body().getCertificate().getName() : null;
  }

  /** Returns whether {@code row}, which has every column of the table, matches its checksum. */
  static boolean isIntact(Statement row) {
    @Nullable Object[] columns = new Object[ENCODED_INDEX];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = row.isNull(index) ? null : row.getString(index);
    }
    return row.getLong(CHECKSUM_INDEX)
        == RowChecksum.computeChecksum(row.getBytes(ENCODED_INDEX), columns);
  }

  private void checkRow(Statement row) {
    if (!isIntact(row)) {
      throw new RowChecksum.MismatchException(database.getFile());
    }
  }

  /** Returns {@code view} with all later records applied. Call it inside a transaction. */
  FleetView advanceView(FleetView view) {
    StorePosition position = readPosition();
    long sequence = view.getPosition().sequence();
    if (position.sequence() == sequence) {
      return view;
    }
    List<ControlRecord> records =
        queryRecords(
            Text.format(
                """
            sequence IN (
              SELECT sequence FROM records INDEXED BY records_by_subject
                WHERE kind IN ('DEPOT_CERTIFICATE', 'REVOCATION', 'ADDRESS', 'SKIP', 'FEATURE_LEVEL',
                    'SUBSCRIPTION', 'PARTITION_NAMES')
              UNION ALL SELECT sequence FROM records
                WHERE kind = 'DEVICE_CERTIFICATE' AND subject = ?
              UNION ALL SELECT max(sequence) FROM records INDEXED BY records_by_subject WHERE %s)
            AND +sequence > ?""",
                IN_CHAIN),
            view.getCredentials().getIdentity().siteId(),
            sequence);
    Map<Integer, Long> addedDigests = new HashMap<>();
    database.forEachRow(
        "SELECT subject, id FROM records INDEXED BY records_by_subject WHERE kind = 'DEVICE_CERTIFICATE' AND +sequence > ?",
        row ->
            CertificateDigests.addDigest(
                addedDigests, row.getInt(0) / CertificateDigests.GROUP_SIZE, row.getLong(1)),
        sequence);
    Map<Integer, Long> blockDigests = new HashMap<>();
    database.forEachRow(
        "SELECT subject, id FROM records INDEXED BY records_by_subject WHERE kind = 'PARTITION_BLOCK' AND +sequence > ?",
        row -> CertificateDigests.addDigest(blockDigests, row.getInt(0), row.getLong(1)),
        sequence);
    return new FleetView(
        view, records, new CertificateDigests(addedDigests), blockDigests, position);
  }

  Map<Integer, String> readDeviceNames(int minSiteId, int maxSiteId) {
    Map<Integer, String> namesById = new HashMap<>();
    database.forEachRow(
        "SELECT subject, name FROM records WHERE kind = 'DEVICE_CERTIFICATE' AND subject BETWEEN ? AND ?",
        row -> namesById.put(row.getInt(0), row.getString(1)),
        minSiteId,
        maxSiteId);
    return namesById;
  }

  public Optional<ControlRecord> findRecord(long sequence) {
    return queryRecords("sequence = ?", sequence).stream().findFirst();
  }

  /** Leaves out the residual blocks, which can exceed the heap. */
  List<ControlRecord> readAllRecords() {
    return queryRecords("NOT " + IS_BLOCK);
  }

  BitSet readBlockSequences() {
    BitSet sequences = new BitSet();
    database.forEachRow(
        "SELECT sequence FROM records WHERE " + IS_BLOCK, row -> sequences.set(row.getInt(0)));
    return sequences;
  }

  Optional<byte[]> findResidualBlock(Hash blockHash) {
    return queryRecords(
            "(kind = 'RESIDUAL_BLOCK' AND subject = ?) OR name = ?",
            ControlRecord.getBlockSubject(blockHash),
            blockHash.toString())
        .stream()
        .map(record -> record.body().getResidualBlock().toByteArray())
        .filter(block -> Hash.compute(block).equals(blockHash))
        .findFirst();
  }

  public Optional<ControlRecord> findChainEntry(int position) {
    return queryRecords(IN_CHAIN + " AND subject = ?", position).stream().findFirst();
  }

  public List<Long> listChainSequences(int afterPosition) {
    return database.queryList(
        "SELECT sequence FROM records WHERE " + IN_CHAIN + " AND subject > ?",
        row -> row.getLong(0),
        afterPosition);
  }

  List<ControlRecord> readMigrations(int afterVersion) {
    return queryRecords("kind = 'MIGRATION' AND schema_version > ?", afterVersion);
  }

  /**
   * Calls {@code consumer} with the id and the sequence of each record outside the chain; with a
   * {@code deviceId}, only of those that this device stores.
   */
  public void forEachSetMember(
      OptionalInt deviceId, PartitionRecords partitions, BiConsumer<Long, Long> consumer) {
    String condition =
        deviceId.isEmpty()
            ? ""
            : Text.format(
                " AND (kind <> 'DEVICE_CERTIFICATE' OR subject / %1$d = %2$d / %1$d) AND %3$s",
                CertificateDigests.GROUP_SIZE,
                deviceId.getAsInt(),
                partitions.formatCondition(deviceId.getAsInt()));
    database.forEachRow(
        "SELECT id, sequence FROM records INDEXED BY records_by_subject WHERE NOT "
            + IN_CHAIN
            + condition,
        row -> consumer.accept(row.getLong(0), row.getLong(1)));
  }

  public List<ControlRecord> readDepotRevocations() {
    return queryRecords(
        "kind = 'REVOCATION' AND subject IN (SELECT subject FROM records WHERE kind = 'DEPOT_CERTIFICATE')");
  }

  public BitSet readEnrolledSiteIds() {
    BitSet siteIds = new BitSet();
    database.forEachRow(
        "SELECT subject FROM records WHERE " + IS_CERTIFICATE, row -> siteIds.set(row.getInt(0)));
    return siteIds;
  }

  /** Returns each site's newest certificate, by site id. */
  public List<SiteCertificate> listCertificates() {
    return selectNewest(queryRecords(IS_CERTIFICATE));
  }

  public List<SiteCertificate> findCertificates(String name) {
    return selectNewest(queryRecords("name = ? AND kind <> 'PARTITION_BLOCK'", name));
  }

  public Optional<SiteCertificate> findCertificate(int siteId) {
    return selectNewest(queryRecords(IS_CERTIFICATE + " AND subject = ?", siteId)).stream()
        .findFirst();
  }

  private static List<SiteCertificate> selectNewest(List<ControlRecord> records) {
    Map<Integer, SiteCertificate> newest = new TreeMap<>();
    for (ControlRecord record : records) {
      newest.merge(
          record.getSubject(),
          record.getCertificate(),
          (first, second) -> second.isRenewalOf(first) ? second : first);
    }
    return List.copyOf(newest.values());
  }

  /** The unary plus keeps the planner from scanning the table to avoid a sort. */
  private List<ControlRecord> queryRecords(String condition, Object... parameters) {
    return database.queryList(
        "SELECT * FROM records WHERE " + condition + " ORDER BY +sequence",
        row -> {
          checkRow(row);
          return ControlRecord.decodeRecord(row.getBytes(ENCODED_INDEX));
        },
        parameters);
  }
}
