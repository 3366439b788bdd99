package io.syncline.pages;

import static io.syncline.pages.RandomValues.chooseElement;
import static io.syncline.pages.RandomValues.chooseSize;

import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.RowOperations.Kind;
import io.syncline.pages.RowOperations.Operation;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A random table, whose keys are SQL functions of a row number {@code n}, and edits of it. */
final class RandomTable {
  private static final List<String> TYPES =
      List.of("", "INT", "REAL", "DECIMAL(5,2)", "TEXT", "VARCHAR(9)", "BLOB", "DATETIME");
  private static final List<String> COLLATIONS =
      List.of("", "", " COLLATE NOCASE", " COLLATE RTRIM");
  private static final List<String> DIRECTIONS = List.of("", "", " DESC");
  private static final List<String> DEFAULTS =
      List.of("", " DEFAULT 7", " DEFAULT 'x'", " DEFAULT -2.5", " DEFAULT '12'", " DEFAULT x'01'");

  /** These give the same result in every SQLite version. */
  private static final List<String> EXPRESSIONS =
      List.of(
          "typeof(a)",
          "coalesce(a, b)",
          "b > 5",
          "a = b COLLATE NOCASE",
          "a < 'B'",
          "b IS NOT NULL",
          "CASE WHEN typeof(b) = 'text' THEN lower(b) END");

  final String name;
  final List<String> keyNames;
  final boolean hasHiddenRowid;
  private final Random random;
  private final List<String> columnNames = new ArrayList<>(List.of("a", "b"));
  private final List<String> generatedNames = new ArrayList<>();
  private final String keySql;
  private final String createSql;
  private final int maxRowNumber;
  private final int maxValueSize;
  private int objectCount;

  RandomTable(String name, Random random, int pageSize) {
    this.name = name;
    this.random = random;
    maxValueSize = random.nextInt(3) == 0 ? 3 * pageSize : 1 + chooseSize(random, pageSize / 8);
    int keySize = random.nextInt(4) == 0 ? chooseSize(random, pageSize) : 0;
    maxRowNumber = 2 + random.nextInt(Math.min(3000, 250_000 / (maxValueSize / 4 + keySize + 1)));
    String textKey =
        "substr(hex(zeroblob("
            + keySize
            + ")), 1 + n % 3 * "
            + keySize
            + ") || 'k' || (n * 7919 % 10007)";
    String integerKey =
        chooseElement(random, List.of("n", "n - 100", "(n - 50) * 2000000000000001"));
    String textColumn = "k TEXT NOT NULL" + chooseElement(random, COLLATIONS);
    String direction = chooseElement(random, DIRECTIONS);
    String keyColumns;
    String keyConstraint = "";
    int keyKind = random.nextInt(7);
    keyNames = keyKind == 0 ? List.of("rowid") : keyKind == 6 ? List.of("k", "j") : List.of("k");
    keySql =
        keyKind == 6 ? textKey + ", n / 40" : keyKind < 3 || keyKind == 4 ? integerKey : textKey;
    switch (keyKind) {
      case 0 -> keyColumns = "unused";
      case 1 -> keyColumns = "k INTEGER PRIMARY KEY";
      case 2 -> keyColumns = "k INTEGER PRIMARY KEY AUTOINCREMENT";
      case 3 -> keyColumns = textColumn + " UNIQUE";
      case 4 -> keyColumns = "k INT NOT NULL PRIMARY KEY" + direction;
      case 5 -> keyColumns = textColumn + " PRIMARY KEY" + direction;
      default -> {
        keyColumns = textColumn + ", j REAL NOT NULL";
        keyConstraint = ", PRIMARY KEY(j" + direction + ", k)";
      }
    }
    boolean isWithoutRowid = keyKind >= 4 && random.nextBoolean();
    hasHiddenRowid = keyKind >= 3 && !isWithoutRowid;
    List<String> columns = new ArrayList<>(List.of(declareColumn("a"), declareColumn("b")));
    columns.add(random.nextInt(3), keyColumns);
    while (random.nextInt(5) == 0) {
      String column = "g" + objectCount++;
      generatedNames.add(column);
      columns.add(
          random.nextInt(columns.size() + 1),
          Text.format(
              "%s %s AS (%s) %s",
              column,
              chooseElement(random, List.of("", "INT", "REAL")),
              chooseElement(random, EXPRESSIONS),
              chooseElement(random, List.of("STORED", "VIRTUAL"))));
    }
    createSql =
        Text.format(
            "CREATE TABLE %s(%s%s)%s",
            name,
            String.join(", ", columns),
            keyConstraint,
            isWithoutRowid ? " WITHOUT ROWID" : "");
  }

  void createTable(Database database) {
    database.executeScript(avoidFalseIntegrityError(createSql));
    if (random.nextInt(8) > 0) {
      database.executeScript(formatInsert(0, random.nextInt(maxRowNumber), 1 + random.nextInt(2)));
    }
    while (random.nextInt(3) == 0) {
      String column = "c" + objectCount++;
      database.executeScript(
          "ALTER TABLE " + name + " ADD COLUMN " + avoidFalseIntegrityError(declareColumn(column)));
      columnNames.add(column);
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      database.executeScript(createIndexSql());
    }
  }

  String createIndexSql() {
    List<String> candidates = getWritableNames();
    candidates.addAll(generatedNames);
    candidates.add(chooseElement(random, EXPRESSIONS));
    List<String> terms = new ArrayList<>();
    do {
      terms.add(
          chooseElement(random, candidates)
              + chooseElement(random, COLLATIONS)
              + chooseElement(random, DIRECTIONS));
    } while (random.nextInt(3) == 0);
    return Text.format(
        "DROP INDEX IF EXISTS %1$s_%2$d; CREATE INDEX %1$s_%2$d ON %1$s(%3$s)%4$s",
        name,
        objectCount++ % 3,
        String.join(", ", terms),
        random.nextInt(5) == 0 ? " WHERE " + chooseElement(random, EXPRESSIONS) : "");
  }

  String createClientStatement() {
    int start = random.nextInt(maxRowNumber);
    int end = Math.min(maxRowNumber, start + chooseSize(random, chooseSize(random, maxRowNumber)));
    String condition =
        Text.format(
            " WHERE (%s) IN (%s SELECT %s FROM numbers)",
            String.join(", ", keyNames), formatNumbers(start, end, 1), keySql);
    return switch (random.nextInt(5)) {
      case 0 -> "DELETE FROM " + name + condition;
      case 1 ->
          "UPDATE "
              + name
              + " SET a = (SELECT "
              + createValueSql()
              + " FROM (SELECT "
              + end
              + " AS n))"
              + condition;
      // A value of the same size is overwritten in place, perhaps only on an overflow page.
      case 2 ->
          "UPDATE "
              + name
              + " SET b = substr(b, 1, length(b) - 1) || 'z'"
              + condition
              + " AND typeof(b) = 'text'";
      default -> formatInsert(start, end, 1);
    };
  }

  RowOperations createEmptyOperations() {
    return new RowOperations(name, keyNames, getWritableNames());
  }

  /** Returns operations by row number, on ranges of rows and on scattered ones. */
  Map<Integer, Operation> createOperations(Database scratch) {
    Map<Integer, Operation> operations = new TreeMap<>();
    do {
      boolean isWholeTable = random.nextInt(12) == 0;
      int number = isWholeTable ? 0 : random.nextInt(maxRowNumber);
      int step = random.nextBoolean() ? 1 : 1 + chooseSize(random, 200);
      int count = isWholeTable ? maxRowNumber : chooseSize(random, maxRowNumber);
      List<Kind> kinds =
          chooseElement(
              random, List.of(List.of(Kind.UPSERT), List.of(Kind.DELETE), List.of(Kind.values())));
      for (; count >= 0 && number <= maxRowNumber; count--, number += step) {
        operations.put(number, createOperation(chooseElement(random, kinds), number, scratch));
      }
    } while (random.nextBoolean());
    return operations;
  }

  /** Reads all rows in key order, with the rowids up to {@code maxRowid}. */
  List<List<Value>> readRows(Database database, long maxRowid) {
    return database.queryList(
        Text.format(
            "SELECT %s, * FROM %s ORDER BY %s",
            hasHiddenRowid ? "iif(rowid <= " + maxRowid + ", rowid, NULL)" : keyNames.get(0),
            name,
            String.join(", ", keyNames)),
        RandomTable::readValues);
  }

  static List<Value> readValues(Statement row) {
    return IntStream.range(0, row.getColumnCount()).mapToObj(row::getValue).toList();
  }

  private Operation createOperation(Kind kind, int number, Database scratch) {
    List<Value> key =
        scratch
            .queryFirst(
                "SELECT " + keySql + " FROM (SELECT ? AS n)", RandomTable::readValues, number)
            .orElseThrow();
    Map<String, Value> values = new LinkedHashMap<>();
    if (kind == Kind.UPSERT || kind == Kind.UPDATE) {
      for (String column : columnNames) {
        if (random.nextInt(3) > 0) {
          values.put(column, RandomValues.createValue(random, maxValueSize));
        }
      }
      if (createSql.contains("k TEXT NOT NULL COLLATE NOCASE") && random.nextInt(4) == 0) {
        values.put("k", Value.ofText(((String) key.get(0).toObject()).replace('k', 'K')));
      }
    }
    return new Operation(kind, key, values);
  }

  private List<String> getWritableNames() {
    List<String> names = new ArrayList<>(columnNames);
    names.addAll(keyNames);
    names.remove("rowid");
    return names;
  }

  /**
   * If a virtual column precedes the rowid's alias, SQLite 3.54's integrity_check can take a
   * column's default for its stored value, and reports a number as text.
   */
  private String avoidFalseIntegrityError(String sql) {
    return createSql.matches(".* VIRTUAL,.* INTEGER PRIMARY KEY.*")
        ? sql.replace("DEFAULT 'x'", "DEFAULT x'78'")
        : sql;
  }

  private String declareColumn(String column) {
    return column
        + " "
        + chooseElement(random, TYPES)
        + chooseElement(random, COLLATIONS)
        + chooseElement(random, DEFAULTS);
  }

  private String formatInsert(int start, int end, int step) {
    return Text.format(
        "%s REPLACE INTO %s(%s, a, b) SELECT %s, %s, %s FROM numbers",
        formatNumbers(start, end, step),
        name,
        String.join(", ", keyNames),
        keySql,
        createValueSql(),
        createValueSql());
  }

  private String createValueSql() {
    String text =
        "'v' || hex(zeroblob(n * 31 % " + (1 + chooseSize(random, maxValueSize / 2)) + "))";
    return chooseElement(random, List.of("n % 17", "n / 4.0", "nullif(n % 3, 0)", text, text));
  }

  private static String formatNumbers(int start, int end, int step) {
    return Text.format(
        "WITH numbers(n) AS (SELECT %d UNION ALL SELECT n + %d FROM numbers WHERE n <= %d)",
        start, step, end - step);
  }
}
