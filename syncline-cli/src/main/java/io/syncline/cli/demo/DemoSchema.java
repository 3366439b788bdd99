package io.syncline.cli.demo;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The fourteen migrations of the demo's work-order application. */
final class DemoSchema {
  private record MigrationSource(String name, String sql) {}

  private static final List<MigrationSource> MIGRATIONS =
      List.of(
          new MigrationSource(
              "create_work_order",
              "CREATE TABLE work_order(id INTEGER PRIMARY KEY, title TEXT NOT NULL, state TEXT)"),
          new MigrationSource("add_notes", "ALTER TABLE work_order ADD COLUMN notes TEXT"),
          new MigrationSource("add_pager", "ALTER TABLE work_order ADD COLUMN pager TEXT"),
          new MigrationSource(
              "create_customer", "CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT)"),
          new MigrationSource("add_phone", "ALTER TABLE customer ADD COLUMN phone TEXT"),
          new MigrationSource("index_state", "CREATE INDEX work_order_state ON work_order(state)"),
          new MigrationSource(
              "create_part",
              "CREATE TABLE part(id INTEGER PRIMARY KEY, work_order_id INTEGER, name TEXT)"),
          new MigrationSource("add_quantity", "ALTER TABLE part ADD COLUMN quantity INTEGER"),
          new MigrationSource("index_part", "CREATE INDEX part_order ON part(work_order_id)"),
          new MigrationSource("add_hours", "ALTER TABLE work_order ADD COLUMN hours REAL"),
          new MigrationSource(
              "seed_work_orders",
              "INSERT INTO work_order(id, title, state) VALUES (1, 'Replace pump', 'new'),"
                  + " (2, 'Inspect boiler', 'new'), (3, 'Repair meter', 'new')"),
          new MigrationSource("add_priority", "ALTER TABLE work_order ADD COLUMN priority INTEGER"),
          new MigrationSource(
              "rename_notes", "ALTER TABLE work_order RENAME COLUMN notes TO summary"),
          new MigrationSource(
              "replace_pager",
              "ALTER TABLE work_order DROP COLUMN pager;"
                  + " ALTER TABLE work_order ADD COLUMN signed_by TEXT"));

  private DemoSchema() {}

  /** Writes the migration files of versions 1 to {@code lastVersion}. */
  static void writeMigrations(Path directory, int lastVersion) {
    try {
      Files.createDirectories(directory);
      for (int version = 1; version <= lastVersion; version++) {
        MigrationSource migration = MIGRATIONS.get(version - 1);
        Path file = directory.resolve("V" + version + "__" + migration.name() + ".sql");
        Files.writeString(file, migration.sql() + ";\n");
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
