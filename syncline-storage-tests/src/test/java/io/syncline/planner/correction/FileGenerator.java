package io.syncline.planner.correction;

import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Generates the migration files of one history from a grammar, with the queries that compare their
 * result. No query depends on an assigned key or a random value, except those of {@link
 * #getKeyQueries}.
 */
final class FileGenerator {
  static final String SCHEMA =
      """
      CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT, code TEXT UNIQUE);
      CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INT, worker TEXT, state TEXT COLLATE NOCASE, parent_id INT);
      CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT, amount INT);
      CREATE TABLE item(id INTEGER PRIMARY KEY, purchase_id INT, label TEXT);
      CREATE TABLE purchase(id INTEGER PRIMARY KEY, buyer TEXT);""";
  static final String ROWS =
      """
      INSERT INTO customer VALUES (1, 'a', 'c1'), (2, 'b', 'c2'), (10, 'c', 'c10');
      INSERT INTO job VALUES (1, 1, 'a', 'a', NULL), (2, 1, 'b', 'A', 1), (3, 2, 'a', 'b', 2), (4, NULL, 'A', NULL, NULL);
      INSERT INTO line VALUES (1, 1, 100), (2, 1, 200), (3, 2, 300);
      INSERT INTO purchase VALUES (1, 'a'); INSERT INTO item VALUES (1, 1, 'i1');""";

  private final SplittableRandom random;
  private final List<String> files = new ArrayList<>();
  private final List<String> valueQueries = new ArrayList<>();
  private final List<String> keyQueries = new ArrayList<>();

  /** By table and column, the index of the last file that reads it. */
  private final Map<String, Integer> lastFileIndexes = new LinkedHashMap<>();

  private String failingItemValues = "";
  private final boolean hasTwoLookups;

  FileGenerator(SplittableRandom random) {
    this.random = random;
    List<Consumer<String>> lookups =
        List.of(name -> addLookup(name, "worker"), name -> addLookup(name, "state"));
    List<Consumer<String>> productions =
        new ArrayList<>(
            List.of(
                this::addSeed,
                lookups.get(0),
                lookups.get(1),
                this::addJoin,
                this::addTotal,
                this::addRecursion,
                this::addArchive,
                this::addFailingCopy));
    for (int count = random.nextInt(1, 4); productions.size() > count; ) {
      productions.remove(random.nextInt(productions.size()));
    }
    hasTwoLookups = productions.containsAll(lookups);
    for (int index = 0; index < productions.size(); index++) {
      if (index == 0 || random.nextInt(3) == 0) {
        files.add("PRAGMA foreign_keys = OFF;\n");
      }
      productions.get(index).accept("t" + index);
    }
    dropInputs();
  }

  List<String> getFiles() {
    return files;
  }

  /** Each query returns labelled values: a label in the first column, and a value in the second. */
  List<String> getValueQueries() {
    return valueQueries;
  }

  /**
   * Each query returns keys or random values, with the identity of their row in the second column.
   */
  List<String> getKeyQueries() {
    return keyQueries;
  }

  /** Returns SQL for the purchase_id and label of an item on which a file fails; empty if none. */
  String getFailingItemValues() {
    return failingItemValues;
  }

  private void addSeed(String name) {
    String key =
        chooseText(
            "last_insert_rowid()",
            "(SELECT max(id) FROM customer)",
            "(SELECT id FROM customer ORDER BY id DESC LIMIT 1)",
            "(SELECT id FROM customer WHERE code = 'house')");
    addSql(
        "%s INTO customer(name, code) VALUES ('house', 'house'); ALTER TABLE job ADD %s INT %s; UPDATE job SET %2$s = %s WHERE customer_id IS NULL",
        chooseText("INSERT", "INSERT OR IGNORE"), name, "REFERENCES customer", key);
    valueQueries.add(
        Text.format("SELECT job.id, code FROM job JOIN customer ON customer.id = %s", name));
    keyQueries.add("SELECT id, code FROM customer WHERE code = 'house'");
  }

  private void addLookup(String name, String column) {
    String collation = column.equals("state") ? "NOCASE" : chooseText("BINARY", "NOCASE");
    String term = column.equals("state") ? column : column + " COLLATE " + collation;
    String source = "FROM job WHERE " + column + chooseText(" NOTNULL", " != 'c'");
    String insertSql =
        chooseText(
                "INSERT INTO {table}(name) SELECT DISTINCT {term} {source}",
                "INSERT INTO {table}(name) SELECT {column} {source} GROUP BY {term}",
                "INSERT OR IGNORE INTO {table}(name) SELECT {column} {source}",
                "INSERT INTO {table}(name) SELECT {column} {source} ON CONFLICT DO NOTHING",
                "WITH used AS (SELECT {term} AS name {source} UNION SELECT 'b') INSERT INTO {table}(name) SELECT name FROM used",
                "INSERT INTO {table} SELECT min(id), {column} {source} GROUP BY {term}",
                "INSERT INTO {table} SELECT max(id) + (SELECT count(*) FROM job), {column} {source} GROUP BY {term}",
                "INSERT INTO {table} SELECT * FROM (SELECT min(id), {term} AS name {source} GROUP BY name)",
                "CREATE TEMP TABLE used AS SELECT DISTINCT {term} AS name {source} ORDER BY 1; INSERT INTO {table} SELECT rowid, name FROM used; DROP TABLE used")
            .replace("{source}", source);
    // Of two undeclared references with equal values, either can be a recomputed key of the other.
    boolean isDeclared = hasTwoLookups || random.nextBoolean();
    String updateSql =
        isDeclared && insertSql.contains("min(id)") && random.nextBoolean()
            ? "(SELECT min(id) FROM job AS other WHERE other.{term} = job.{column} AND other.{column} IN (SELECT {column} "
                + source
                + "))"
            : chooseText(
                "(SELECT id FROM {table} WHERE name = job.{column})",
                "{table}.id FROM {table} WHERE name = job.{column}");
    addSql(
        Text.format(
                "CREATE TABLE {table}(id INTEGER PRIMARY KEY, name TEXT COLLATE %s UNIQUE); %s; ALTER TABLE job ADD {table}_id INT %s; UPDATE job SET {table}_id = %s",
                collation, insertSql, isDeclared ? "REFERENCES {table}" : "", updateSql)
            .replace("{table}", name)
            .replace("{term}", term)
            .replace("{column}", column));
    String value = collation.equals("NOCASE") ? "lower(name)" : "name";
    valueQueries.add(
        Text.format(
            "SELECT job.id, iif(%1$s_id NOTNULL, coalesce(%2$s, 'dangling'), NULL) FROM job LEFT JOIN %1$s ON %1$s.id = %1$s_id",
            name, value));
    keyQueries.add(Text.format("SELECT id, %s FROM %s", value, name));
    recordInput("job." + column);
  }

  private void addJoin(String name) {
    String from =
        chooseText(
            "job JOIN customer ON customer.id = customer_id WHERE",
            "job LEFT JOIN customer ON job.customer_id = customer.id WHERE",
            "customer JOIN job ON customer.id = job.customer_id WHERE",
            "customer, job WHERE customer_id = customer.id AND",
            "customer JOIN job ON code = 'c' || customer_id WHERE",
            "(SELECT id AS customer_id, name FROM customer) JOIN job USING (customer_id) WHERE");
    addSql(
        "CREATE TABLE %s(id INTEGER PRIMARY KEY, job_id INT REFERENCES job, recipient TEXT, token DEFAULT (hex(randomblob(8)))); INSERT INTO %1$s(job_id, recipient) SELECT job.id, name FROM %s %s",
        name, from, chooseText("1", "name != 'b'", "job.id > 1"));
    recordInput("customer.name");
    keyQueries.add("SELECT id || token, job_id FROM " + name);
    if (random.nextBoolean()) {
      valueQueries.add("SELECT job_id, recipient FROM " + name);
    } else {
      files.add(
          Text.format(
              "PRAGMA foreign_keys = OFF; CREATE TABLE %1$s_moved(id INTEGER PRIMARY KEY, owner_id INT REFERENCES %1$s, recipient TEXT); INSERT INTO %1$s_moved(owner_id, recipient) SELECT id, recipient FROM %1$s; ALTER TABLE %1$s DROP recipient;\n",
              name));
      valueQueries.add(
          Text.format(
              "SELECT job_id, recipient FROM %1$s FULL JOIN %1$s_moved ON owner_id = %1$s.id",
              name));
    }
  }

  private void addTotal(String name) {
    String aggregate = chooseText("sum(amount)", "max(amount)", "100 * count(amount)");
    if (random.nextBoolean()) {
      addSql(
          "ALTER TABLE job ADD %s INT; UPDATE job SET %1$s = (SELECT %s FROM line WHERE job_id = job.id)",
          name, aggregate);
      valueQueries.add(Text.format("SELECT id, %s FROM job", name));
    } else {
      addSql(
          "CREATE TABLE %s(id INTEGER PRIMARY KEY, job_id INT UNIQUE REFERENCES job, total INT); INSERT INTO %1$s(job_id, total) SELECT job_id, %s",
          name,
          chooseText(
              aggregate + " FROM line WHERE job_id NOTNULL GROUP BY job_id",
              "amount FROM line WHERE job_id NOTNULL ON CONFLICT(job_id) DO UPDATE SET total = total + excluded.total"));
      valueQueries.add("SELECT job_id, total FROM " + name);
      keyQueries.add("SELECT id, job_id FROM " + name);
    }
    recordInput("line.amount");
  }

  private void addRecursion(String name) {
    addSql(
        """
        ALTER TABLE job ADD %s INT; UPDATE job SET %1$s = (WITH RECURSIVE ancestor(id) AS (
          SELECT job.parent_id UNION SELECT parent_id FROM job AS other JOIN ancestor USING (id)) SELECT 100 * sum(id) FROM ancestor)""",
        name);
    valueQueries.add(Text.format("SELECT id, %s FROM job", name));
    recordInput("job.parent_id");
  }

  private void addArchive(String name) {
    String condition = chooseText("amount = 300", "amount IS NULL OR amount < 200");
    addSql(
        "CREATE TABLE %s(id INTEGER PRIMARY KEY REFERENCES line, amount INT); INSERT INTO %1$s SELECT id, amount FROM line WHERE %s; DELETE FROM line WHERE %2$s",
        name, condition);
    valueQueries.add("SELECT id, coalesce(amount, 'none') FROM " + name);
    recordInput("line.amount");
  }

  /** The file needs an item's purchase, whose table follows that of the items. */
  private void addFailingCopy(String name) {
    failingItemValues = chooseText("NULL, 'orphan' || {key}", "1, NULL", "1, 'i1'");
    String insertSql =
        "INSERT INTO %1$s SELECT label, (SELECT buyer FROM purchase WHERE id = purchase_id) FROM item";
    addSql(
        (failingItemValues.contains("i1") && random.nextBoolean()
                ? "CREATE TABLE %1$s(label TEXT NOT NULL, buyer TEXT NOT NULL); "
                    + insertSql
                    + "; CREATE UNIQUE INDEX %1$s_key ON %1$s(label)"
                : "CREATE TABLE %1$s(label TEXT PRIMARY KEY, buyer TEXT NOT NULL); " + insertSql)
            + "; DROP TABLE item",
        name);
    valueQueries.add("SELECT label, buyer FROM " + name);
  }

  /** Drops some inputs after their last use, and adds a query for each column that stays. */
  private void dropInputs() {
    List<String> columns =
        new ArrayList<>(
            List.of(
                "customer.name",
                "job.customer_id",
                "job.worker",
                "job.state",
                "job.parent_id",
                "line.job_id",
                "line.amount",
                "purchase.buyer"));
    lastFileIndexes.forEach(
        (column, index) -> {
          if (random.nextInt(3) > 0) {
            columns.remove(column);
            files.set(
                index, files.get(index) + "ALTER TABLE " + column.replace(".", " DROP ") + ";\n");
          }
        });
    for (String column : columns) {
      String table = column.substring(0, column.indexOf('.'));
      valueQueries.add(
          Text.format(
              "SELECT %s, %s FROM %s", table.equals("customer") ? "code" : "id", column, table));
    }
  }

  private void recordInput(String column) {
    lastFileIndexes.put(column, files.size() - 1);
  }

  private void addSql(String template, String... values) {
    int index = files.size() - 1;
    files.set(
        index, files.get(index) + String.format(Locale.ROOT, template, (Object[]) values) + ";\n");
  }

  private String chooseText(String... texts) {
    return texts[random.nextInt(texts.length)];
  }
}
