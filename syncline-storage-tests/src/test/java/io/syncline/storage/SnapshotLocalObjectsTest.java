package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client commits once, after a staged load has mirrored the replica. */
class SnapshotLocalObjectsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      INSERT INTO local_search(rowid, note) VALUES (-1, 'own') | SELECT count(*) FROM local_search('own')
      REPLACE INTO asset VALUES ('a', 'saved') | SELECT count(*) FROM local_draft
      INSERT INTO meter VALUES ('own') | SELECT rowid FROM meter WHERE serial = 'own'
      """)
  void keepsEffectsOfConcurrentCommit(String saveSql, String query) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          """
          CREATE TABLE job(id INTEGER PRIMARY KEY, note);
          CREATE TABLE asset(id TEXT PRIMARY KEY, note);
          CREATE TABLE meter(serial TEXT NOT NULL UNIQUE)""");
      Replica depot = fleet.createReplica();
      Replica laptop = fleet.createReplica();
      fleet.executeSql(
          laptop,
          """
          CREATE VIRTUAL TABLE local_search USING fts5(note);
          CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN
            INSERT INTO local_search(rowid, note) VALUES (NEW.id, NEW.note); END;
          CREATE TABLE local_draft(id);
          CREATE TRIGGER local_delete AFTER DELETE ON asset BEGIN DELETE FROM local_draft WHERE id = OLD.id; END;
          INSERT INTO asset VALUES ('a', 'new'), ('b', 'new');
          INSERT INTO local_draft VALUES ('a')""");
      fleet.commitBatch(depot, "INSERT INTO meter VALUES ('received')");
      Path snapshot = directory.resolve("snapshot.db");
      depot.writeSnapshot(snapshot);
      Path file = laptop.getDatabase().getFile();
      AtomicBoolean hasSaved = new AtomicBoolean();

      try (Database client = Database.open(file, fleet);
          Replica loader = Replica.open(file, fleet).setWriterMode(WriterMode.PAGE)) {
        Executor executor =
            task -> {
              if (!hasSaved.getAndSet(true)) {
                client.executeScript(saveSql);
              }
              task.run();
            };
        loader
            .setExecutors(new StorageExecutors(executor, 1, Runnable::run))
            .mergeSnapshot(snapshot);
      }

      assertThat(hasSaved).isTrue();
      assertThat(laptop.getDatabase().queryLong(query)).isEqualTo(1);
      assertThat(ReplicaFixture.queryRows(laptop, "SELECT serial FROM meter"))
          .contains("'received'");
    }
  }
}
