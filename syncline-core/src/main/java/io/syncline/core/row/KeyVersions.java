package io.syncline.core.row;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.KeyFormat;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * Converts between the key values that a table stores and those that identify the row. The identity
 * is the same in every schema version, so no edit or row clock needs translating after a key
 * change.
 *
 * <ul>
 *   <li>If an integer became text, the text that its {@link KeyFormat} gives stands for the
 *       integer.
 *   <li>If columns were added to the key, the last ones are omitted while they have the values that
 *       the migration gave every row.
 * </ul>
 */
public final class KeyVersions {
  private KeyVersions() {}

  /** Takes an identity, or the key values that any version up to that of {@code table} stores. */
  public static List<Value> toIdentity(Table table, List<Value> values) {
    if (!table.hasChangedKey()) {
      return values;
    }
    List<Value> identity = new ArrayList<>(values.size());
    int length = 0;
    for (Value value : values) {
      Column column = table.getKeyColumns().get(identity.size());
      Value parsed = column.isKeyWidenedToText() ? column.keyFormat().parseKey(value) : value;
      identity.add(parsed);
      if (!table.isAddedColumn(column) || !parsed.equals(column.defaultValue())) {
        length = identity.size();
      }
    }
    return identity.subList(0, length);
  }

  /** Returns the values that {@code table} stores for {@code key}, and any of a later version. */
  public static List<Value> toStoredValues(Table table, RowKey key) {
    List<Value> values = key.getValues();
    if (!table.hasChangedKey() || values.isEmpty()) {
      return values;
    }
    for (int index = 0; index < table.getKeyColumns().size(); index++) {
      Column column = table.getKeyColumns().get(index);
      if (index == values.size()) {
        values.add(column.defaultValue());
      }
      values.set(index, column.formatKeyAt(Integer.MAX_VALUE, values.get(index)));
    }
    return values;
  }

  /** Returns the oldest version of {@code table} that can store {@code key}, or 0 for any. */
  public static int findRequiredVersion(Table table, RowKey key) {
    int version = 0;
    List<Value> values = table.hasChangedKey() ? key.getValues() : List.of();
    for (int index = 0; index < values.size(); index++) {
      Column column = table.getKeyColumns().get(index);
      boolean isWidened =
          column.isWidenedKey() && !(values.get(index) instanceof Value.IntegerValue);
      version = Math.max(version, isWidened ? column.relaxedVersion() : column.addedVersion());
    }
    return version;
  }

  /**
   * Returns whether an identity made at {@code schemaVersion} can have {@code valueCount} values.
   */
  public static boolean isValidLength(Table table, int schemaVersion, int valueCount) {
    return valueCount >= table.getKeyColumnsAt(table.getCreatedVersion()).size()
        && valueCount <= table.getKeyColumnsAt(schemaVersion).size();
  }
}
