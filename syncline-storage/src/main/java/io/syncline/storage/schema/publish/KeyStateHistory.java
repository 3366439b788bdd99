package io.syncline.storage.schema.publish;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.migration.ResidualEffects.KeyState;
import io.syncline.core.schema.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The latest {@link KeyState} that the preceding migrations have recorded for each table. */
final class KeyStateHistory {
  private final Map<Integer, KeyState> statesByTableId = new HashMap<>();
  private final Map<Integer, Migration> clearingMigrationsByTableId = new HashMap<>();

  /** Call in version order. */
  void addMigration(Migration migration) {
    ResidualEffects effects = migration.getResidualEffects();
    effects.batches().forEach(batch -> clearingMigrationsByTableId.remove(batch.tableId()));
    for (KeyState state : effects.keyStates()) {
      statesByTableId.put(state.tableId(), state);
      if (state.isCleared()) {
        clearingMigrationsByTableId.put(state.tableId(), migration);
      }
    }
  }

  Optional<KeyState> findState(Table table) {
    return Optional.ofNullable(statesByTableId.get(table.getId()));
  }

  /** Returns the migration that cleared {@code table}, unless a later one has edited its rows. */
  Optional<Migration> findClearingMigration(Table table) {
    return Optional.ofNullable(clearingMigrationsByTableId.get(table.getId()));
  }
}
