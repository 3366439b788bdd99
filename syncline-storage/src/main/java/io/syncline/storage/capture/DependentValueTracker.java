package io.syncline.storage.capture;

import io.syncline.core.schema.Catalog;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.schema.MaskedIndexes;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Masks an index in the commit that merges a row whose entry depends on the SQLite version, so that
 * no client meets such an entry. Triggers in the private schema of the merge connection record the
 * keys of the written rows. They test no value, because that can raise an error.
 */
public final class DependentValueTracker {
  private record TrackedIndex(SchemaObject index, CapturedTable table, String condition) {}

  private final Database database;
  private final Supplier<Catalog> catalogReader;
  private final List<TrackedIndex> indexes = new ArrayList<>();

  DependentValueTracker(Database database, Supplier<Catalog> catalogReader) {
    this.database = database;
    this.catalogReader = catalogReader;
  }

  /** Masks {@code index}. If it is that of a UNIQUE constraint, all rows become exempt. */
  public static void maskIndex(Database database, Catalog catalog, SchemaObject index) {
    MaskedIndexes.maskIndex(database, index);
    UniqueEnforcement.applyMasks(database, catalog);
  }

  /** Commits the masks that {@code database} needs before it gets the rows of {@code snapshot}. */
  public static void copyMasks(
      Database snapshot, Catalog snapshotCatalog, Database database, Catalog catalog) {
    List<SchemaObject> failedIndexes =
        new ArrayList<>(MaskedIndexes.listFailed(snapshot, snapshotCatalog.getLiveTables()));
    for (SchemaObject index : MaskedIndexes.listValueDependent(database, catalog.getLiveTables())) {
      // A local index is not in the snapshot, and one of an older snapshot can have other names.
      Optional<SchemaObject> source =
          snapshotCatalog.getVersion() == catalog.getVersion()
              ? Optional.of(index)
              : SchemaObject.find(snapshot, "index", index.name());
      source
          .filter(found -> MaskedIndexes.hasDependentRow(snapshot, found))
          .ifPresent(failedIndexes::add);
    }
    if (!failedIndexes.isEmpty()) {
      database.runInTransaction(
          () -> {
            MaskedIndexes.copyMasks(database, catalog, failedIndexes);
            UniqueEnforcement.applyMasks(database, catalog);
          });
    }
  }

  /** See {@link DuplicateTracker#editPrivateSchema}. */
  void editPrivateSchema() {
    indexes.clear();
    Catalog catalog = catalogReader.get();
    for (SchemaObject index : MaskedIndexes.listValueDependent(database, catalog.getLiveTables())) {
      indexes.add(
          new TrackedIndex(
              index,
              CapturedTable.load(database, catalog.findLiveTable(index.tableName()).orElseThrow()),
              "(" + String.join(" OR ", MaskedIndexes.listRowConditions(database, index)) + ")"));
    }
    // A client can have renamed a key. That drift stops merges, but no seal.
    indexes.removeIf(
        tracked ->
            tracked.table.table().getKeyColumns().stream()
                .anyMatch(key -> tracked.table.definition().findColumn(key.name()).isEmpty()));
    if (indexes.isEmpty()) {
      return;
    }
    database.executeScript("PRAGMA writable_schema = ON");
    try {
      for (TrackedIndex tracked : indexes) {
        String purpose = "dependent_" + indexes.indexOf(tracked);
        String token = KeyTokens.formatExpression(tracked.table, tracked.table.getKeyValues("NEW"));
        for (String event : List.of("INSERT", "UPDATE")) {
          DuplicateTracker.declareTrigger(
              database,
              tracked.table,
              purpose + "_" + event,
              event,
              "",
              tracked.index.name(),
              token);
        }
      }
    } finally {
      SchemaTable.reloadSchema(database);
    }
  }

  /** Removes the recorded keys, and returns the indexes that one of their rows needs masked. */
  List<SchemaObject> takeDependentIndexes() {
    List<SchemaObject> result = new ArrayList<>();
    for (TrackedIndex tracked : indexes) {
      String clauses = "FROM main." + DuplicateTracker.CHANGE_TABLE + " WHERE index_name = ?";
      try (Statement tokens = database.prepare("SELECT DISTINCT token " + clauses)) {
        tokens.bindAll(tracked.index.name());
        while (tokens.step()) {
          if (isDependent(tracked, tokens.getString(0))) {
            result.add(tracked.index);
            break;
          }
        }
      }
      database.execute("DELETE " + clauses, tracked.index.name());
    }
    return result;
  }

  private boolean isDependent(TrackedIndex tracked, String token) {
    String tableName = tracked.index.tableName();
    return token.equals(KeyTokens.OVERFLOW_TOKEN)
        ? MaskedIndexes.hasMatchingOrFailingRow(database, tableName, tracked.condition)
        : MaskedIndexes.hasMatchingOrFailingRow(
            database,
            tableName,
            tracked.table.matchKey(tracked.table.getQuotedName(), column -> "?")
                + " AND "
                + tracked.condition,
            KeyTokens.decodeKey(token).toArray());
  }
}
