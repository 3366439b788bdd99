package io.syncline.pages;

import io.syncline.core.schema.Affinity;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.core.value.Value.IntegerValue;
import io.syncline.core.value.Value.RealValue;
import io.syncline.core.value.Value.TextValue;
import io.syncline.pages.sqlite.Database;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies column affinity and evaluates defaults. SQLite itself converts between text and numbers,
 * in a private database. Thread-safe.
 */
final class ValueConverter implements AutoCloseable {
  /** A REAL column stores a whole number below this magnitude as an integer, to save space. */
  private static final long MAX_COMPACT_REAL = 1L << 47;

  private final Map<ColumnLayout, Defaults> defaultsByColumn = new HashMap<>();
  private @Nullable Database database;

  /**
   * The two meanings of a DEFAULT clause, which can differ.
   *
   * @param missingValue what a row that is older than the column reads
   * @param insertedValue what an INSERT without the column stores
   */
  record Defaults(Value missingValue, Value insertedValue) {}

  /** Returns {@code value} as a record stores it in a column with {@code affinity}. */
  Value applyAffinity(Affinity affinity, Value value) {
    if (value instanceof RealValue real && Double.isNaN(real.value())) {
      return Value.NULL;
    } else if (affinity == Affinity.BLOB) {
      return value;
    } else if (affinity == Affinity.TEXT) {
      boolean isNumber = value instanceof IntegerValue || value instanceof RealValue;
      return isNumber ? convertInSqlite(affinity, value) : value;
    }
    boolean needsParsing = value instanceof TextValue text && canBeNumber(text.getBytes());
    return compactNumber(affinity, needsParsing ? convertInSqlite(affinity, value) : value);
  }

  /** Fails if the default is not a constant. */
  synchronized Defaults getDefaults(ColumnLayout column) {
    Defaults defaults = defaultsByColumn.get(column);
    if (defaults == null) {
      getDatabase()
          .executeScript(
              Text.format(
                  """
                  DROP TABLE IF EXISTS sample; CREATE TABLE sample(id INTEGER PRIMARY KEY);
                  INSERT INTO sample DEFAULT VALUES;
                  ALTER TABLE sample ADD COLUMN value %s DEFAULT %s;
                  INSERT INTO sample DEFAULT VALUES""",
                  column.affinity(), column.defaultSql()));
      List<Value> values =
          getDatabase()
              .queryList(
                  "SELECT value FROM sample ORDER BY id",
                  row -> applyAffinity(column.affinity(), row.getValue(0)));
      defaults = new Defaults(values.get(0), values.get(1));
      defaultsByColumn.put(column, defaults);
    }
    return defaults;
  }

  private static Value compactNumber(Affinity affinity, Value value) {
    if (value instanceof RealValue real) {
      long integer = (long) real.value();
      boolean isInRange =
          affinity == Affinity.REAL
              ? isCompactReal(integer)
              : integer != Long.MIN_VALUE && integer != Long.MAX_VALUE;
      return isInRange && (double) integer == real.value() ? Value.ofInteger(integer) : value;
    } else if (affinity == Affinity.REAL
        && value instanceof IntegerValue integer
        && !isCompactReal(integer.value())) {
      return Value.ofReal((double) integer.value());
    }
    return value;
  }

  private static boolean isCompactReal(long value) {
    return value >= -MAX_COMPACT_REAL && value < MAX_COMPACT_REAL;
  }

  /** Returns false only for text, such as a date, that SQLite certainly does not convert. */
  private static boolean canBeNumber(byte[] text) {
    boolean isAfterDigit = false;
    for (int index = 0; index < text.length && text[index] != 0; index++) {
      byte next = text[index];
      boolean isDigit = next >= '0' && next <= '9';
      boolean isSign = next == '+' || next == '-';
      boolean isSpace = next > 0 && next <= ' ';
      if (isSign ? isAfterDigit : !isDigit && !isSpace && next != '.' && (next | 0x20) != 'e') {
        return false;
      }
      isAfterDigit = isDigit;
    }
    return text.length > 0;
  }

  private synchronized Value convertInSqlite(Affinity affinity, Value value) {
    getDatabase().execute("UPDATE conversion SET as_" + affinity + " = ?", value);
    return getDatabase()
        .queryFirst("SELECT as_" + affinity + " FROM conversion", row -> row.getValue(0))
        .orElseThrow();
  }

  private Database getDatabase() {
    if (database == null) {
      database = Database.createInMemory();
      database.executeScript(
          """
          CREATE TABLE conversion(
            as_integer INTEGER, as_real REAL, as_numeric NUMERIC, as_text TEXT);
          INSERT INTO conversion DEFAULT VALUES""");
    }
    return database;
  }

  @Override
  public synchronized void close() {
    if (database != null) {
      database.close();
    }
  }
}
