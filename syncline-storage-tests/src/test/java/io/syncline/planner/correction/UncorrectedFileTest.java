package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file whose late edits would be misapplied is refused, unless a pragma accepts that. */
class UncorrectedFileTest {
  private CorrectionFleet fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet =
        new CorrectionFleet(
            directory,
            2,
            WriterMode.SQL,
            """
        CREATE TABLE job(id INTEGER PRIMARY KEY, price INT);
        CREATE TABLE part(kind TEXT COLLATE NOCASE, number INT, PRIMARY KEY(kind, number));
        INSERT INTO job VALUES (2, 10), (3, 20), (9, 30); INSERT INTO part VALUES ('a', 1), ('b', 1)""");
    fleet.editRows(fleet.getHeadquarters(), "DELETE FROM job WHERE id = 9");
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE job SET id = id - 1",
        "UPDATE job SET rowid = rowid - 1",
        "UPDATE job SET id = 9 WHERE id = 3",
        "UPDATE job SET id = -id; UPDATE job SET id = 5 + id",
        "UPDATE OR REPLACE job SET id = 2 WHERE id = 3",
        "DELETE FROM job WHERE id = 2; INSERT INTO job VALUES (3, 0) ON CONFLICT DO UPDATE SET id = 2",
        "ALTER TABLE job RENAME TO task; ALTER TABLE task RENAME id TO number; UPDATE task SET number = number - 1",
        "UPDATE part SET kind = 'c' WHERE kind = 'b'; UPDATE part SET kind = 'B' WHERE kind = 'a'"
      })
  void refusesUpdateToUsedKey(String sql) {
    assertThatThrownBy(() -> fleet.publishMigration(sql))
        .isInstanceOf(SchemaRefusedException.class)
        .hasMessageContaining("a key that another row has had");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE job SET id = id + 100",
        "UPDATE job SET id = id, price = 0",
        "UPDATE part SET kind = upper(kind)",
        "PRAGMA syncline_keys = 'REUSE ON job'; UPDATE job SET id = id - 1"
      })
  void publishesOtherKeyUpdates(String sql) {
    fleet.publishMigration(sql);
    assertThat(fleet.getHeadquarters().getSchema().getVersion()).isEqualTo(2);
  }
}
