package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's view of held batches and dropped values. The reasons are {@code schema_version},
 * {@code predecessor}, {@code missing_sibling}, {@code correction}, {@code history} (awaiting
 * collected row clocks), {@code apply_error}, {@code revoked_depot}, {@code ready} (awaiting
 * replay), {@code missing_row}, {@code lost_row}, {@code dropped}, {@code missed_migration} and
 * {@code possibly_missed}.
 */
public final class Quarantine {

  private final Database database;
  private final SchemaHistory schema;

  public Quarantine(Database database, SchemaHistory schema, Clock clock) {
    this.database = database;
    this.schema = schema;
  }

  /** Returns the error of a batch that is held as {@code apply_error}, if there is one. */
  public Optional<String> findApplyError() {
    return database.queryFirst(
        "SELECT error FROM _syncline_held WHERE NOT is_blocked AND error NOT NULL AND error_cookie = ?",
        row -> row.getString(0),
        database.readSchemaCookie());
  }

  /**
   * A count for one reason, version and author.
   *
   * @param schemaVersion the version that the batches require, or that dropped or missed the values
   * @param count edits, or values for the reasons {@code dropped}, {@code missed_migration} and
   *     {@code possibly_missed}
   */
  public record Group(
      String reason, int schemaVersion, int siteId, long count, @Nullable String error) {}

  /** A held edit or a dropped value. */
  public record Entry(String reason, int schemaVersion, Edit edit) {}

  /** A batch that held batches wait for and that this site has never received. */
  public record MissingPredecessor(int siteId, Hash hash) {}

  public List<MissingPredecessor> listMissingPredecessors() {
    QuarantinedBatchStore held = new QuarantinedBatchStore(database);
    // A wait for a sibling names its link even while that batch is held.
    return listAwaitedHashes().stream()
        .filter(
            missing ->
                AppliedLinks.decodeLink(missing.hash)
                    .map(held::listBatchesEndingAt)
                    .orElse(List.of())
                    .isEmpty())
        .toList();
  }

  /**
   * Returns {@code hash}, and the hashes under which subscribed sites await the same lost batches
   * of {@code authorId}. Skip them all.
   */
  public Set<Hash> listHashesToSkip(int authorId, Hash hash) {
    Set<Hash> hashes = new TreeSet<>(Set.of(hash));
    List<BatchHeader> headers =
        new QuarantinedBatchStore(database)
            .listBatches().stream()
                .map(Batch::header)
                .filter(header -> header.siteId() == authorId && header.group() != null)
                .toList();
    AppliedChain chain = new AppliedBatches(database).readChain(authorId);
    for (BatchHeader successor : headers) {
      ChainHead lost = successor.getPredecessorHead();
      long lastClock = lost.getForkClock() == 0 ? lost.maxClock() : successor.maxClock() - 1;
      long afterClock =
          headers.stream()
              .mapToLong(BatchHeader::maxClock)
              .filter(clock -> clock <= lastClock)
              .reduce(0, Math::max);
      Set<Hash> gapHashes = new TreeSet<>(Set.of(lost.hash()));
      if (afterClock < lastClock) {
        headers.stream()
            .map(header -> Objects.requireNonNull(header.group()))
            .flatMap(group -> Stream.concat(group.heads().stream(), group.laterSiblings().stream()))
            .filter(link -> link.maxClock() > afterClock && link.maxClock() <= lastClock)
            .filter(link -> !chain.mayContainLink(link))
            .forEach(link -> gapHashes.add(AppliedLinks.encodeLink(authorId, link)));
      }
      if (gapHashes.contains(hash)) {
        hashes.addAll(gapHashes);
      }
    }
    return hashes;
  }

  private List<MissingPredecessor> listAwaitedHashes() {
    return database.queryList(
        "SELECT site_id, max(predecessor), awaited_row NOT NULL"
            + QuarantinedBatchStore.MISSING_PREDECESSORS_SQL
            + " GROUP BY iif(awaited_row IS NULL, site_id, NULL),"
            + " iif(awaited_row IS NULL, predecessor, substr(predecessor, 1, 8)) ORDER BY 1, 2",
        // Awaited rows are listed once per writer, by its latest awaited write.
        row ->
            new MissingPredecessor(
                row.getLong(2) != 0 ? AwaitedWrites.decodeSiteId(row.getHash(1)) : row.getInt(0),
                row.getHash(1)));
  }

  public List<Group> listGroups() {
    return database.queryList(
        QuarantinedBatchStore.GROUPS_SQL
            + " UNION ALL SELECT '"
            + PendingUpdates.LOST_REASON
            + "', ?1, site_id, count(*), NULL"
            + PendingUpdates.LOST_SQL
            + "GROUP BY site_id"
            + " UNION ALL SELECT reason, dropped_version, site_id, count(*), NULL FROM"
            + DroppedValues.LISTING_SQL
            + "GROUP BY 1, 2, 3",
        row ->
            new Group(
                row.getString(0),
                row.getInt(1),
                row.getInt(2),
                row.getLong(3),
                row.isNull(4) ? null : row.getString(4)),
        schema.getVersion());
  }

  /** Returns a page of held edits, oldest batch first. Edits that a batch superseded are absent. */
  public List<Entry> listHeldEdits(long offset, int limit) {
    List<Entry> page = new ArrayList<>();
    forEachHeldEdit(offset, limit, page::add);
    return page;
  }

  /** Like {@link #listHeldEdits}, but does not retain the entries. */
  public void forEachHeldEdit(long offset, int limit, Consumer<Entry> consumer) {
    Catalog catalog = getLatestCatalog();
    BodyStore bodies = new BodyStore(database);
    int[] remainingCount = {limit};
    long[] skipCount = {offset};
    database.forEachRow(
        "SELECT header, hash, max_clock, site_id, "
            + QuarantinedBatchStore.LISTED_REASON_SQL
            + " FROM _syncline_held UNION ALL SELECT header, hash, sequence, site_id, '"
            + UnverifiedBatches.REASON
            + "' FROM _syncline_unverified ORDER BY 3, 2",
        row -> {
          if (remainingCount[0] > 0) {
            Batch batch = bodies.mapBatch(row);
            String reason = row.getString(4);
            batch.forEachRow(
                (tableId, state) -> {
                  for (Edit edit :
                      remainingCount[0] > 0
                          ? Edit.unfoldRow(catalog, tableId, state)
                          : List.<Edit>of()) {
                    if (skipCount[0]-- <= 0 && remainingCount[0] > 0) {
                      remainingCount[0]--;
                      consumer.accept(new Entry(reason, batch.header().requiredVersion(), edit));
                    }
                  }
                });
          }
        },
        schema.getVersion());
    PendingUpdates.forEachUpdate(
        database,
        schema.getCatalog(),
        Math.max(0, skipCount[0]),
        remainingCount[0],
        (reason, edit) -> consumer.accept(new Entry(reason, schema.getVersion(), edit)));
  }

  /** Returns a page of the dropped and then the missed values, by table and key. */
  public List<Entry> listDroppedValues(long offset, int limit) {
    List<Entry> page = new ArrayList<>();
    forEachDroppedValue(offset, limit, page::add);
    return page;
  }

  /** Returns whether there is a held edit or a dropped value at {@code offset}. */
  public boolean hasEntryAt(long offset) {
    return !listHeldEdits(offset, 1).isEmpty() || !listDroppedValues(offset, 1).isEmpty();
  }

  /** Like {@link #listDroppedValues}, but does not retain the entries. */
  public void forEachDroppedValue(long offset, int limit, Consumer<Entry> consumer) {
    Catalog catalog = schema.getCatalog();
    database.forEachRow(
        "SELECT table_id, row_key, column_id, clock, site_id, value, dropped_version, "
            + DroppedValues.OPERATION_SQL
            + ", reason FROM"
            + DroppedValues.LISTING_SQL
            + "LIMIT ? OFFSET ?",
        row -> {
          RowKey key = RowKey.fromBytes(row.getBytes(1));
          Timestamp timestamp = new Timestamp(row.getLong(3), row.getInt(4));
          List<Cell> cells =
              row.getInt(2) == 0
                  ? List.of()
                  : List.of(new Cell(row.getInt(2), timestamp, row.getValue(5)));
          RowState state =
              new RowState(
                  key,
                  row.getInt(7) > 0 ? timestamp : null,
                  row.getInt(7) < 0 ? timestamp : null,
                  cells);
          consumer.accept(
              new Entry(
                  row.getString(8),
                  row.getInt(6),
                  Edit.unfoldRow(catalog, row.getInt(0), state).get(0)));
        },
        limit,
        offset);
  }

  /** Makes the next replay try the {@code apply_error} batches again, and returns their count. */
  public long retryFailedBatches() {
    return database.callInTransaction(
        () ->
            database.execute(
                "UPDATE _syncline_held SET error = NULL, error_cookie = NULL WHERE error NOT NULL"));
  }

  /** Deletes the dropped values received before {@code beforeMillis} and returns their count. */
  public long purgeDroppedValues(long beforeMillis) {
    PendingUpdates.purgeEntries(database, beforeMillis);
    return new DroppedValues(database).purgeValues(beforeMillis);
  }

  private Catalog getLatestCatalog() {
    return schema
        .findMigration(schema.getLatestVersion())
        .map(Migration::getCatalog)
        .orElse(Catalog.EMPTY);
  }
}
