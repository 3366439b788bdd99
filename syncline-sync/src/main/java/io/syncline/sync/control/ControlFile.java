package io.syncline.sync.control;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Release;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.Statement;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.batch.BodySpool;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates the tables of {@code control.db}, and rebuilds them from the rows that are still valid:
 * after damage, and to upgrade format version 1, which has no checksums. Version 3 adds residual
 * blocks, and version 4 the feature level. Each later version only excludes the previous release.
 */
final class ControlFile {
  private static final int FORMAT_VERSION = 6;
  private static final int MAX_EXCLUSIVE_ATTEMPT_COUNT = 50;

  /** Exceeds the rows that damage can hide, so that a rebuild never reuses a sequence. */
  private static final int SEQUENCE_GAP = 1 << 16;

  private final Database database;
  private final CredentialsFile identityFile;

  ControlFile(Database database, CredentialsFile identityFile) {
    this.database = database;
    this.identityFile = identityFile;
  }

  /**
   * Fails while a process of the previous release has the site open. Every syncing process, and no
   * application's own client, keeps {@code control.db} open, and it is the first file to be
   * upgraded.
   */
  static void checkNoOlderProcess(Path file, Clock clock) {
    for (int attempt = 1;
        hasEarlierVersion(file, clock)
            && (DatabaseFiles.isInUse(file)
                || OlderDrivers.isConnected(file.resolveSibling("data.db"), clock));
        attempt++) {
      if (attempt == MAX_EXCLUSIVE_ATTEMPT_COUNT) {
        throw new SynclineException(
            Text.format(
                "cannot upgrade %s to release %s while an earlier release uses it; stop its 'serve' or 'sync --watch' and every application with its JDBC driver, then try again",
                DurableFiles.getParentDirectory(file), Release.NUMBER));
      }
      // The other process can also be of this release, and about to upgrade the file.
      LockSupport.parkNanos(
          TimeUnit.MILLISECONDS.toNanos(ThreadLocalRandom.current().nextInt(100)));
    }
  }

  /** Creates or upgrades the tables if necessary. */
  void prepareTables(Runnable creationListener) {
    int initialVersion = readFormatVersion(database);
    if (initialVersion > 0 && initialVersion <= FORMAT_VERSION) {
      checkFleet();
    }
    if (initialVersion < FORMAT_VERSION) {
      database.runInTransaction(
          () -> {
            int version = readFormatVersion(database); // Another process may have been faster.
            if (version == 0) {
              try (Contents contents = new Contents(database.getFile())) {
                writeTables(contents);
              }
              creationListener.run();
            } else if (version == 1) {
              rewriteTables(false);
            } else if (version < FORMAT_VERSION) {
              database.execute("PRAGMA user_version = " + FORMAT_VERSION);
            }
          });
    }
    FileFailures.checkFormatVersion(
        database.getFile(), readFormatVersion(database), FORMAT_VERSION);
  }

  /** Reads the whole file. */
  boolean isIntact() {
    return database
            .queryList("PRAGMA integrity_check(1)", row -> row.getString(0))
            .equals(List.of("ok"))
        && !database.queryList("SELECT * FROM records", RecordTable::isIntact).contains(false)
        && !database
            .queryList("SELECT * FROM local_state", LocalStateTable::isIntact)
            .contains(false);
  }

  /** Replaces the damaged tables in place, so that other processes can keep the file open. */
  void rebuildTables(Runnable rebuildListener) {
    database.runInTransaction(
        () -> {
          rewriteTables(true);
          rebuildListener.run();
        });
    database.executeScript("VACUUM"); // Frees the pages of the damaged tables.
  }

  static boolean isDamage(RuntimeException failure) {
    return failure instanceof RowChecksum.MismatchException
        || (failure instanceof StorageException storageFailure && storageFailure.isCorrupt());
  }

  /**
   * A file of this fleet has the site's enrollment or, if it is another site's, the authority's.
   */
  private void checkFleet() {
    ControlRecord enrollment =
        ControlRecord.decodeRecord(identityFile.enrollmentRecord().toByteArray());
    if (new RecordTable(database).findSequence(enrollment) != 0) {
      return;
    }
    FleetView view = new FleetView(identityFile.credentials());
    if (database.queryList("SELECT encoded FROM records LIMIT 10", row -> row.getBytes(0)).stream()
        .allMatch(encoded -> decodeValidRecord(encoded, view) == null)) {
      throw new SynclineException(
          database.getFile()
              + " belongs to another fleet; move it away, and the next sync restores this fleet's records");
    }
  }

  private void rewriteTables(boolean isDamaged) {
    try (Contents contents = new Contents(database.getFile())) {
      readContents(contents, isDamaged);
      writeTables(contents);
    }
  }

  /** Also removes the tables. */
  private void readContents(Contents contents, boolean isDamaged) {
    forEachReadableRow(
        "SELECT sequence, encoded FROM records",
        row -> contents.addRecord(row.getLong(0), row.getBytes(1)));
    forEachReadableRow(
        "SELECT * FROM local_state",
        row -> {
          if (!isDamaged || LocalStateTable.isIntact(row)) {
            contents.localStates.put(row.getString(0), row.getBytes(1));
          }
        });
    if (isDamaged) {
      forEachReadableRow(
          "SELECT * FROM records",
          row -> {
            if (RecordTable.isIntact(row)) {
              contents.firstSequence = Math.max(contents.firstSequence, row.getLong(0));
            }
          });
      contents.firstSequence += SEQUENCE_GAP;
    }
    // DROP TABLE fails on a damaged b-tree.
    database.executeScript(
        isDamaged
            ? "PRAGMA writable_schema = ON; DELETE FROM sqlite_schema; PRAGMA writable_schema = RESET"
            : "DROP TABLE records; DROP TABLE local_state");
  }

  /** Scans from both ends, each time up to the first damaged page. */
  private void forEachReadableRow(String query, Consumer<Statement> consumer) {
    for (String direction : List.of("ASC", "DESC")) {
      // A connection that has met damage refuses to write until its transaction ends.
      try (Database reader = Database.openReadOnly(database.getFile())) {
        reader.forEachRow(query + " ORDER BY rowid " + direction, consumer);
        return;
      } catch (StorageException e) {
        if (!e.isCorrupt()) {
          throw e;
        }
      }
    }
  }

  private void writeTables(Contents contents) {
    RecordTable.createTable(database);
    LocalStateTable.createTable(database);
    database.execute("PRAGMA user_version = " + FORMAT_VERSION);
    contents.localStates.forEach(new LocalStateTable(database)::writeValue);
    List<ByteSource> records =
        new ArrayList<>(List.of(ByteSource.of(identityFile.enrollmentRecord().toByteArray())));
    identityFile
        .initialRecords()
        .forEach(encoded -> records.add(ByteSource.of(encoded.toByteArray())));
    records.addAll(contents.encodedRecords.values());
    RecordTable table = new RecordTable(database);
    FleetView view = new FleetView(identityFile.credentials());
    StorePosition position = StorePosition.startAt(contents.firstSequence);
    for (ByteSource encoded : records) {
      ControlRecord record = decodeValidRecord(encoded.readAll(), view);
      if (record != null && table.findSequence(record) == 0) {
        position = table.appendRecord(record, position);
        if (record.getKind().isChainEntry() || record.getKind() == RecordKind.DEPOT_CERTIFICATE) {
          view = new FleetView(view, List.of(record), CertificateDigests.EMPTY, Map.of(), position);
        }
      }
    }
  }

  /** Returns null for a record that is damaged or follows a damaged one. Peers send it again. */
  private static @Nullable ControlRecord decodeValidRecord(byte[] encoded, FleetView view) {
    try {
      ControlRecord record = ControlRecord.decodeRecord(encoded);
      RecordVerifier.verifyRecord(record, view);
      if (record.getKind().isChainEntry()) {
        RecordVerifier.checkChainLink(record, view);
      }
      return record;
    } catch (SynclineException e) {
      return null;
    }
  }

  private static boolean hasEarlierVersion(Path file, Clock clock) {
    try (Database database = Database.create(file, clock)) {
      int version = readFormatVersion(database);
      return version > 0 && version < FORMAT_VERSION;
    }
  }

  private static int readFormatVersion(Database database) {
    return (int) database.queryLong("PRAGMA user_version");
  }

  /** The records are spooled to a temporary file, because residual blocks can exceed the heap. */
  private static final class Contents implements AutoCloseable {
    final Map<Long, ByteSource> encodedRecords = new TreeMap<>();
    final Map<String, byte[]> localStates = new TreeMap<>();
    final BodySpool spool;
    long firstSequence = 1;

    Contents(Path controlFile) {
      spool = new BodySpool(DurableFiles.getParentDirectory(controlFile));
    }

    void addRecord(long sequence, byte[] encoded) {
      long startOffset = spool.getSize();
      spool.appendBytes(encoded);
      encodedRecords.put(sequence, spool.openRange(startOffset));
    }

    @Override
    public void close() {
      spool.close();
    }
  }
}
