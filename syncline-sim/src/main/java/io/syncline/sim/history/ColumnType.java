package io.syncline.sim.history;

import io.syncline.sim.model.SqlValue;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A declared column type with the values that generated SQL writes to it. The domains are small so
 * that sites often write the same key, or a value that compares equal but is stored differently.
 */
enum ColumnType {
  INTEGER(List.of(1, 2, 3, 4), List.of(0, -2, 1L << 53 | 1, Long.MIN_VALUE), 7),
  REAL(List.of(1.0, 2.0, 0.5, 0.0), List.of(0.1 + 0.2, Double.POSITIVE_INFINITY, 0x1p63), 1.5),
  NUMERIC(List.of(1, 2, 2.5, "n/a"), List.of("007", 2.0, Long.MAX_VALUE, 0x1p63), 7),
  TEXT(
      List.of("a", "A", "a ", "b"),
      List.of("", " ", "a\0b", "A\0c", "é", "É", "a|b", "\ufeff'", createInvalidText()),
      "it's"),
  BLOB(
      List.of(new byte[0], new byte[] {0}, new byte[] {'a'}),
      List.of(new byte[] {0, 0}, new byte[] {0, -1}, new byte[300]),
      new byte[] {1, 0}),
  ANY(
      List.of(1, 1.0, "1", "a", "A", 0.0, -0.0),
      List.of(
          0,
          new byte[] {'1'},
          Long.MAX_VALUE,
          0x1p63,
          Long.MIN_VALUE,
          -0x1p63,
          Double.NEGATIVE_INFINITY,
          "",
          "a "),
      "none");

  // Both lists are unmodifiable.
  @SuppressWarnings("ImmutableEnumChecker")
  private final List<SqlValue> commonValues;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<SqlValue> boundaryValues;

  @SuppressWarnings("ImmutableEnumChecker")
  private final SqlValue defaultValue;

  ColumnType(List<Object> commonValues, List<Object> boundaryValues, Object defaultValue) {
    this.commonValues = commonValues.stream().map(ColumnType::convertValue).toList();
    this.boundaryValues = boundaryValues.stream().map(ColumnType::convertValue).toList();
    this.defaultValue = SqlValue.of(defaultValue);
  }

  static ColumnType chooseType(RandomSource random, boolean isStrict) {
    Stream<ColumnType> types = Arrays.stream(values());
    return random.chooseElement(types.filter(type -> !isStrict || type != NUMERIC).toList());
  }

  /** Returns a non-null value, occasionally one of another type. */
  SqlValue chooseValue(RandomSource random) {
    ColumnType type = random.nextBoolean(4) ? chooseType(random, false) : this;
    return random.chooseElement(random.nextBoolean(80) ? type.commonValues : type.boundaryValues);
  }

  /** Returns the value of a DEFAULT clause. The type's affinity does not convert it. */
  SqlValue getDefaultValue() {
    return defaultValue;
  }

  /** Returns the type as written in DDL. Only STRICT tables have a name for "no affinity". */
  String formatDeclaration(boolean isStrict) {
    return this == ANY && !isStrict ? "" : name();
  }

  private static SqlValue convertValue(Object value) {
    return value instanceof SqlValue sqlValue ? sqlValue : SqlValue.of(value);
  }

  private static SqlValue createInvalidText() {
    return SqlValue.ofTextBytes(new byte[] {'a', (byte) 0xff, (byte) 0xc3});
  }
}
