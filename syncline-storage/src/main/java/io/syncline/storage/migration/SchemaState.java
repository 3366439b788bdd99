package io.syncline.storage.migration;

import io.syncline.pages.sqlite.Database;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** A site's pinned schema version, and why its next migration failed. */
final class SchemaState {
  private final Database database;

  SchemaState(Database database) {
    this.database = database;
  }

  static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_schema_state(pin INTEGER, migration_failure TEXT);
        INSERT INTO _syncline_schema_state DEFAULT VALUES;
        """);
  }

  OptionalInt getPin() {
    return database
        .queryFirst(
            "SELECT pin FROM _syncline_schema_state WHERE pin IS NOT NULL",
            row -> OptionalInt.of(row.getInt(0)))
        .orElse(OptionalInt.empty());
  }

  void setPin(@Nullable Integer version) {
    database.execute("UPDATE _syncline_schema_state SET pin = ?", version);
  }

  Optional<String> findFailure() {
    return database.queryFirst(
        "SELECT migration_failure FROM _syncline_schema_state WHERE migration_failure IS NOT NULL",
        row -> row.getString(0));
  }

  void setFailure(@Nullable String failure) {
    database.execute("UPDATE _syncline_schema_state SET migration_failure = ?", failure);
  }
}
