package io.syncline.storage.localtrigger;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.sqlite.SqlPredicates;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets local triggers pass through a duplicate in a local table. A batch has only each row's last
 * values, so a trigger that mirrors a swap meets a duplicate that the author avoided.
 *
 * <p>The stored row is moved to a {@link DisplacedRows} table while the trigger writes its
 * duplicate. Then the two are exchanged, so that the stored row's own trigger finds it by any
 * column. The duplicate returns as soon as its values are free.
 */
final class TransientDuplicates {
  static final String IS_DEFERRED_FUNCTION = "_syncline_is_deferred";
  static final String IS_MOVING_FUNCTION = "_syncline_is_moving_rows";
  static final String SET_MOVING_FUNCTION = "_syncline_set_moving_rows";

  private final Database database;
  private final @Nullable LocalConstraints constraints;
  private final Map<String, LocalUniqueKey> keysByError = new HashMap<>();
  private final Map<String, DisplacedRows> rowsByTableName = new LinkedHashMap<>();

  /** The constraints that the present change may violate. */
  private final Set<String> deferredErrors = new HashSet<>();

  /** The failure of the present change, by the name of the table that it displaces rows from. */
  private final Map<String, TriggerFailure> failuresByTableName = new HashMap<>();

  private boolean isMoving;

  TransientDuplicates(Database database, @Nullable LocalConstraints constraints) {
    this.database = database;
    this.constraints = constraints;
  }

  /** Returns whether {@code failure} names a constraint that the next attempt may newly violate. */
  boolean tryDeferConstraint(TriggerFailure failure) {
    if (!failure.error().startsWith(LocalUniqueKey.ERROR_PREFIX)) {
      return false;
    }
    if (keysByError.isEmpty()) {
      prepareConnection();
    }
    LocalUniqueKey key = keysByError.get(failure.error());
    if (key == null || !deferredErrors.add(key.error())) {
      return false;
    }
    String tableName = key.table().name();
    if (!rowsByTableName.containsKey(tableName)) {
      rowsByTableName.put(
          tableName,
          new DisplacedRows(
              database,
              key.table(),
              rowsByTableName.size(),
              constraints == null ? List.of() : constraints.trackSharedKeys(tableName)));
    }
    failuresByTableName.put(tableName, failure);
    return true;
  }

  /** Returns whether the running statement only moves rows to or from {@link DisplacedRows}. */
  boolean isMoving() {
    return isMoving;
  }

  /** Call after each change for which {@link #tryDeferConstraint} was called. */
  void finishChange() {
    deferredErrors.clear();
    failuresByTableName.forEach(
        (name, failure) -> Objects.requireNonNull(rowsByTableName.get(name)).exchangeRows(failure));
    failuresByTableName.clear();
  }

  /**
   * Call after the last change.
   *
   * @throws TriggerFailureException for the firings whose duplicates remain
   */
  void checkAndFinish() {
    List<TriggerFailure> failures =
        rowsByTableName.values().stream().flatMap(rows -> rows.listFailures().stream()).toList();
    if (!failures.isEmpty()) {
      throw new TriggerFailureException(failures, null);
    }
    rowsByTableName.values().forEach(DisplacedRows::dropObjects);
  }

  private void prepareConnection() {
    SchemaObject.readApplicationObjects(database).stream()
        .filter(object -> object.sql().startsWith("CREATE TABLE"))
        .flatMap(table -> LocalUniqueKey.readKeys(database, table.name()).stream())
        .forEach(key -> keysByError.put(key.error(), key));
    SqlPredicates.defineFunction(
        database,
        IS_DEFERRED_FUNCTION,
        arguments -> !isMoving && deferredErrors.contains(arguments.getString(0)));
    SqlPredicates.defineFunction(database, IS_MOVING_FUNCTION, arguments -> isMoving);
    SqlPredicates.defineFunction(
        database,
        SET_MOVING_FUNCTION,
        arguments -> {
          isMoving = arguments.getInt(0) != 0;
          return isMoving;
        });
  }
}
