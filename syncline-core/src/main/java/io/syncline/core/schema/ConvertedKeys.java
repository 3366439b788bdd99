package io.syncline.core.schema;

import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * Keys with a number in a TEXT or untyped column. If a numeric column references that column,
 * SQLite before 3.54 converts the key for its scan of the children, and AFTER triggers see the
 * result.
 */
public final class ConvertedKeys {
  private ConvertedKeys() {}

  public static boolean isConverted(Table table, List<Value> key) {
    for (int index = 0; index < key.size(); index++) {
      if (isConverted(table, key, index)) {
        return true;
      }
    }
    return false;
  }

  public static boolean isConversionOf(Table table, List<Value> key, List<Value> storedKey) {
    for (int index = 0; index < key.size() && key.size() == storedKey.size(); index++) {
      if (!(isConverted(table, key, index)
          ? isSameNumber(key.get(index), storedKey.get(index))
          : key.get(index).equals(storedKey.get(index)))) {
        return false;
      }
    }
    return key.size() == storedKey.size();
  }

  /** Returns {@code key} with the usual spelling of each number. Leading zeros are lost. */
  public static List<Value> formatKey(Table table, List<Value> key) {
    List<Value> formatted = new ArrayList<>(key);
    for (int index = 0; index < key.size(); index++) {
      if (isNumber(key.get(index))
          && table.getKeyColumns().get(index).affinity() == Affinity.TEXT) {
        formatted.set(index, Value.ofText(String.valueOf(key.get(index).toObject())));
      }
    }
    return formatted;
  }

  /** Returns {@code value}, unless it is the converted copy of a value of {@code storedKey}. */
  public static Value restoreCell(Table table, List<Value> storedKey, int columnId, Value value) {
    int index = table.getKeyColumns().indexOf(table.findColumn(columnId));
    return index >= 0
            && index < storedKey.size()
            && isNumber(value)
            && storedKey.get(index) instanceof Value.TextValue
        ? storedKey.get(index)
        : value;
  }

  private static boolean isConverted(Table table, List<Value> key, int index) {
    Column column = table.getKeyColumns().get(index);
    return (column.affinity() == Affinity.TEXT || column.affinity() == Affinity.BLOB)
        && isNumber(key.get(index));
  }

  public static boolean isNumber(Value value) {
    return value instanceof Value.IntegerValue || value instanceof Value.RealValue;
  }

  private static boolean isSameNumber(Value number, Value text) {
    try {
      double expected = Double.parseDouble(String.valueOf(number.toObject()));
      double actual = Double.parseDouble(String.valueOf(text.toObject()));
      // SQLite's parser does not round exactly.
      return actual == expected || Math.abs(actual - expected) < 4 * Math.ulp(actual);
    } catch (NumberFormatException e) {
      return false;
    }
  }
}
