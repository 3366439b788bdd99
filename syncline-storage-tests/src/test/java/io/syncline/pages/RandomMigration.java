package io.syncline.pages;

import static io.syncline.pages.RandomValues.chooseElement;
import static io.syncline.pages.RandomValues.chooseSize;

import io.syncline.core.util.Text;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A random replicated table {@code t}, saves on it, and a migration of it. */
final class RandomMigration {
  private static final List<String> TYPES =
      List.of("", "INT", "REAL", "NUMERIC DEFAULT 3", "TEXT", "TEXT COLLATE NOCASE", "BLOB");
  private static final List<String> KEYS =
      List.of("k INTEGER", "k INT NOT NULL", "k TEXT NOT NULL", "k TEXT NOT NULL COLLATE NOCASE");
  private static final List<String> TRANSFORMS =
      List.of(
          "%s",
          "%s",
          "NULL",
          "3",
          "upper(%s)",
          "%s * 2",
          "%s || %s",
          "coalesce(%s, k)",
          "2.5",
          "json(%s)",
          "CAST(%s AS INTEGER)");

  private final Random random;
  private final Map<String, String> typesByColumn = new LinkedHashMap<>();
  private final Map<String, String> termsByIndex = new LinkedHashMap<>();
  private final String tableEnding;
  private final String keySql;
  private final int rowCount;
  private final int maxValueSize;
  private String keyColumn;
  private int objectCount;

  RandomMigration(Random random) {
    this.random = random;
    maxValueSize = random.nextInt(4) == 0 ? 5000 : 100;
    rowCount = 1 + random.nextInt(maxValueSize > 100 ? 100 : 1500);
    keyColumn = chooseElement(random, KEYS);
    keySql = keyColumn.contains("TEXT") ? "n || 'A'" : "n";
    for (String name : List.of("a", "b", "c", "d")) {
      typesByColumn.put(name, chooseElement(random, TYPES));
    }
    tableEnding =
        chooseElement(
                random, List.of("", "", ", g AS (typeof(a))", ", g INT AS (a IS NULL) STORED"))
            + chooseElement(
                random,
                List.of(
                    ", PRIMARY KEY(k))",
                    ", PRIMARY KEY(k))",
                    ", PRIMARY KEY(k DESC)) WITHOUT ROWID"));
  }

  String createSchema() {
    StringBuilder sql = new StringBuilder(formatTable("t"));
    while (random.nextInt(3) > 0) {
      sql.append(createIndex());
    }
    return sql.toString();
  }

  /** Adds a column that the records stored so far lack. */
  String createAddedColumn() {
    String name = "e" + objectCount++;
    typesByColumn.put(
        name, chooseElement(random, List.of("INT DEFAULT 7", "TEXT", "REAL DEFAULT 1")));
    return Text.format("ALTER TABLE t ADD COLUMN %s %s;", name, typesByColumn.get(name));
  }

  /** Returns a local table that may get a trigger, which logs the changes of column {@code a}. */
  String createLocalObjects() {
    String event =
        chooseElement(
            random, List.of("", "", "AFTER UPDATE", "BEFORE UPDATE OF a", "AFTER UPDATE OF a, b"));
    return "CREATE TABLE local_log(k, old_value, new_value);"
        + (event.isEmpty()
            ? ""
            : "CREATE TRIGGER local_update "
                + event
                + " ON t BEGIN INSERT INTO local_log VALUES (new.k, old.a, new.a); END");
  }

  String createRows() {
    return formatInsert(1, rowCount);
  }

  /** Returns a statement for the schema before the migration. */
  String createSave() {
    int start = 1 + random.nextInt(rowCount);
    int end = start + chooseSize(random, rowCount / 2);
    String condition = Text.format(" WHERE k + 0 BETWEEN %d AND %d", start, end);
    return switch (random.nextInt(4)) {
      case 0 -> "DELETE FROM t" + condition;
      case 1 -> "UPDATE t SET a = b, d = " + end + condition;
      case 2 ->
          "UPDATE t SET d = substr(d, 1, length(d) - 1) || 'z'"
              + condition
              + " AND typeof(d) = 'text'";
      default -> formatInsert(start, end);
    };
  }

  /** The planner may refuse the result. */
  String createMigration() {
    StringBuilder sql = new StringBuilder();
    do {
      sql.append(
          switch (random.nextInt(11)) {
            case 0, 1 -> createIndex();
            case 2 -> dropIndexes(terms -> random.nextBoolean());
            case 3 -> dropColumn();
            case 4 -> createAddedColumn().replace(";", random.nextBoolean() ? " CHECK (1);" : ";");
            case 5 -> rebuildTable();
            case 6 -> renameColumn();
            case 7 -> addCopiedColumn();
            case 8 ->
                Text.format(
                    "UPDATE t SET %1$s = %2$s, %2$s = %1$s;", chooseColumn(), chooseColumn());
            default -> transformColumn();
          });
    } while (random.nextInt(3) > 0);
    return sql + (random.nextInt(6) == 0 ? "ALTER TABLE t RENAME TO u" : "");
  }

  private String createIndex() {
    String name = "i" + objectCount++;
    String template =
        chooseElement(
            random,
            List.of(
                "(%s)",
                "(%s DESC, %s)", "(%s COLLATE NOCASE)", "(typeof(%s), %s)", "(%s) WHERE %s > 5"));
    String first = tableEnding.contains(" g ") && random.nextInt(4) == 0 ? "g" : chooseColumn();
    termsByIndex.put(name, Text.format(template, first, chooseColumn()));
    return formatIndex(name);
  }

  private String dropIndexes(Predicate<String> filter) {
    List<String> names =
        termsByIndex.keySet().stream().filter(name -> filter.test(termsByIndex.get(name))).toList();
    names.forEach(termsByIndex::remove);
    return names.stream().map(name -> "DROP INDEX " + name + ";").collect(Collectors.joining());
  }

  private String dropColumn() {
    String name = chooseColumn();
    if (name.equals("a")) {
      return "";
    }
    typesByColumn.remove(name);
    return dropIndexes(terms -> terms.matches(".*\\b" + name + "\\b.*"))
        + "ALTER TABLE t DROP COLUMN "
        + name
        + ";";
  }

  private String renameColumn() {
    String name = chooseColumn();
    if (name.equals("a")) {
      return "";
    }
    String newName = "r" + objectCount++;
    typesByColumn.put(newName, typesByColumn.remove(name));
    termsByIndex.replaceAll((index, terms) -> terms.replaceAll("\\b" + name + "\\b", newName));
    return Text.format("ALTER TABLE t RENAME COLUMN %s TO %s;", name, newName);
  }

  private String addCopiedColumn() {
    String source = chooseColumn();
    String name = "e" + objectCount++;
    typesByColumn.put(name, typesByColumn.get(source));
    return Text.format(
        "ALTER TABLE t ADD %1$s %2$s; UPDATE t SET %1$s = %3$s;",
        name, typesByColumn.get(name), source);
  }

  private String transformColumn() {
    return Text.format(
        "UPDATE t SET %s = %s%s;",
        chooseColumn(),
        Text.format(chooseElement(random, TRANSFORMS), chooseColumn(), chooseColumn()),
        random.nextInt(3) == 0 ? " WHERE " + chooseColumn() + " > 5" : "");
  }

  private String rebuildTable() {
    String moved = chooseColumn();
    String type = typesByColumn.get(moved);
    if (random.nextBoolean()) {
      typesByColumn.remove(moved);
    }
    typesByColumn.put(
        moved, random.nextBoolean() ? type.replace("7", "8") : chooseElement(random, TYPES));
    if (keyColumn.equals(KEYS.get(0)) && random.nextInt(4) == 0) {
      keyColumn = "k TEXT NOT NULL";
    }
    return formatTable("n")
        + Text.format(
            "INSERT INTO n(k, %1$s) SELECT k, %1$s FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t;",
            String.join(", ", typesByColumn.keySet()))
        + termsByIndex.keySet().stream().map(this::formatIndex).collect(Collectors.joining());
  }

  private String chooseColumn() {
    return chooseElement(random, List.copyOf(typesByColumn.keySet()));
  }

  private String formatTable(String name) {
    return typesByColumn.entrySet().stream()
        .map(column -> ", " + column.getKey() + " " + column.getValue())
        .collect(
            Collectors.joining("", "CREATE TABLE " + name + "(" + keyColumn, tableEnding + ";"));
  }

  private String formatIndex(String name) {
    return "CREATE INDEX " + name + " ON t" + termsByIndex.get(name) + ";";
  }

  private String formatInsert(int start, int end) {
    return Text.format(
        "WITH numbers(n) AS (SELECT %d UNION ALL SELECT n + 1 FROM numbers WHERE n < %d) REPLACE INTO t(k, a, b, c, d) SELECT %s, %s FROM numbers",
        start,
        end,
        keySql,
        Stream.generate(this::createValueSql).limit(4).collect(Collectors.joining(", ")));
  }

  private String createValueSql() {
    String text = "char(65 + n % 58) || hex(zeroblob(n * 31 % " + maxValueSize + "))";
    return chooseElement(
        random, List.of("n % 17", "n / 4.0", "nullif(n % 3, 0)", "n || ''", text, text));
  }
}
