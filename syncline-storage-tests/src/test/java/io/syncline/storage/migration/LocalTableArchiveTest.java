package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A laptop archives its own rows of a local table before a migration removes them. */
class LocalTableArchiveTest {
  /** Each line is one file, and the laptop applies all of them at once. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE local_note",
        "ALTER TABLE job ADD a\nDELETE FROM local_note",
        "ALTER TABLE local_note DROP body",
        "DELETE FROM local_topic",
        "ALTER TABLE local_note RENAME TO local_old\nDROP TABLE local_old"
      })
  void archivesRowsThatOnlyTheLaptopHas(String files, @TempDir Path directory) {
    try (MigrationFleet fleet = new MigrationFleet(directory)) {
      fleet.migrate(
          """
          CREATE TABLE job(id INTEGER PRIMARY KEY); CREATE TABLE local_topic(id INTEGER PRIMARY KEY);
          CREATE TABLE local_note(topic_id REFERENCES local_topic ON DELETE CASCADE, body TEXT)""");
      Replica laptop = fleet.laptop;
      laptop
          .getDatabase()
          .executeScript(
              "INSERT INTO local_topic VALUES (1); INSERT INTO local_note VALUES (1, 'gate code')");
      laptop.getSchema().setPin(1);
      files.lines().forEach(fleet::publishMigration);

      laptop.getSchema().clearPin();
      laptop.getSchema().applyPendingMigrations();

      ReplicaSchema schema = laptop.getSchema();
      assertThat(schema.getVersion()).isEqualTo(1 + files.lines().count());
      Path file =
          new DropArchive(schema).getFile(schema.findMigration(schema.getVersion()).orElseThrow());
      try (Database archive = Database.openReadOnly(file)) {
        assertThat(archive.queryList("SELECT body FROM local_note", row -> row.getString(0)))
            .containsExactly("gate code");
      }
    }
  }
}
