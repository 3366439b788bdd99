package io.syncline.planner.correction;

import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Generates a schema with one of several kinds of key, and files for it. Most statements have a
 * slice, some miss it by one detail, and some read or delete many rows.
 */
final class SliceFileGenerator {
  private final SplittableRandom random;
  private final String jobKey;
  private final String schema;
  private final List<String> inputs =
      new ArrayList<>(List.of("state", "worker", "minutes", "loose"));
  private int statementCount;

  SliceFileGenerator(SplittableRandom random) {
    this.random = random;
    boolean isComposite = random.nextInt(4) == 0;
    jobKey = isComposite ? "id, part" : "id";
    schema =
        """
        CREATE TABLE customer(id {customer_key} PRIMARY KEY NOT NULL, region TEXT, code TEXT UNIQUE);
        CREATE TABLE job(id {job_key} NOT NULL, part INT NOT NULL DEFAULT 0, customer_id {reference} REFERENCES customer {action},
          state TEXT, worker TEXT {collation}, minutes INT, loose, serial TEXT {unique}, PRIMARY KEY({key})) {options};
        CREATE TABLE line(id INTEGER PRIMARY KEY, customer_id {reference} REFERENCES customer {action}, amount INT);
        INSERT INTO customer VALUES (1, 'a', 'a'), (2, 'b', 'b'), (3, NULL, 'c');
        INSERT INTO job VALUES (1, 0, 1, 'a', 'a', 1, 1, 'a'), (2, 0, 1, 'b', 'A', 2, 'a', 'b'), (3, 0, 2, 'a', 'b', NULL, 2.5, NULL),
          (4, 0, NULL, NULL, 'c', 3, NULL, NULL), (5, 0, 3, 'c', NULL, 1, 1, NULL);
        INSERT INTO line VALUES (1, 1, 1), (2, 2, 2), (3, 2, NULL);"""
            .replace("{customer_key}", choose("INTEGER", "INTEGER", "INT", "TEXT"))
            .replace(
                "{job_key}",
                isComposite ? "TEXT" : choose("INTEGER", "INTEGER", "TEXT", "TEXT COLLATE NOCASE"))
            .replace("{reference}", choose("INT", "INT", "TEXT", ""))
            .replace("{action}", choose("", "ON DELETE CASCADE", "ON DELETE SET NULL"))
            .replace("{collation}", choose("", "", "COLLATE NOCASE"))
            .replace("{unique}", choose("", "UNIQUE"))
            .replace("{key}", jobKey)
            .replace("{options}", isComposite ? choose("", "WITHOUT ROWID") : "");
  }

  String getSchema() {
    return schema;
  }

  /** Returns the next file, which can drop an input of the earlier ones. */
  String generateFile() {
    StringBuilder sql = new StringBuilder(choose("", "PRAGMA foreign_keys = OFF;\n"));
    String input = "";
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      input = inputs.get(random.nextInt(inputs.size()));
      sql.append(
              generateStatements()
                  .replace("{t}", "t" + statementCount++)
                  .replace("{in}", input)
                  .replace("{key}", jobKey))
          .append(";\n");
    }
    if (inputs.size() > 1 && random.nextInt(3) > 0) {
      inputs.remove(input);
      sql.append("ALTER TABLE job DROP ").append(input);
    }
    return sql.toString();
  }

  private String generateStatements() {
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> generateLookup();
      case 3, 4 -> generateBackfill();
      case 5, 6, 7, 8 -> generateExtraction();
      case 9 ->
          "CREATE TABLE {t}(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO {t}(name) VALUES ('a'), ('b'), ('1');"
              + " ALTER TABLE job ADD {t}_id INT REFERENCES {t}; UPDATE job SET {t}_id = (SELECT id FROM {t} WHERE name = job.{in} OR name = 'b')";
      case 10 ->
          "UPDATE job SET {in} = (SELECT region FROM customer WHERE id = customer_id) WHERE "
              + choose("{in} IS NULL", "part = 0");
      default ->
          choose(
              "ALTER TABLE customer ADD {t} INT; UPDATE customer SET {t} = (SELECT sum(amount) FROM line WHERE customer_id = customer.id)",
              "DELETE FROM job WHERE {in} = 'c' OR {in} = 3",
              "DELETE FROM line WHERE amount = 3; DELETE FROM customer WHERE region = 'c'",
              "CREATE TABLE {t}(id INTEGER PRIMARY KEY, name TEXT UNIQUE); INSERT INTO {t}(name) SELECT code FROM customer");
    };
  }

  private String generateLookup() {
    String term = choose("{q}{in}", "{q}{in}", "lower({q}{in})");
    String filter = choose("", " WHERE {in} IS NOT NULL", " WHERE {in} != 'b'", " WHERE part = 0");
    String operand =
        (random.nextInt(8) == 0 ? "upper({q}{in})" : term).replace("{q}", choose("", "job."));
    String condition = choose("name = " + operand, operand + " = {t}.name");
    return Text.format(
        "CREATE TABLE {t}(id INTEGER PRIMARY KEY, name %s %s); %s; ALTER TABLE job ADD {t}_id INT %s; UPDATE job SET {t}_id = %s",
        choose("TEXT", "TEXT", "TEXT", "INT"),
        choose("UNIQUE", "UNIQUE", ""),
        Text.format(
            choose(
                "INSERT INTO {t}(name) SELECT DISTINCT %s FROM job%s",
                "INSERT OR IGNORE INTO {t}(name) SELECT DISTINCT %s FROM job%s ORDER BY 1",
                "INSERT INTO {t}(name) SELECT %1$s FROM job%2$s GROUP BY %1$s"),
            term.replace("{q}", ""),
            filter),
        choose("REFERENCES {t}", "REFERENCES {t} ON DELETE SET NULL", ""),
        choose(
            "(SELECT id FROM {t} WHERE " + condition + ")", "{t}.id FROM {t} WHERE " + condition));
  }

  private String generateBackfill() {
    return Text.format(
            "ALTER TABLE {table} ADD {t} TEXT; UPDATE {table} SET {t} = %s",
            choose(
                "(SELECT region FROM customer WHERE id = {table}.customer_id)",
                "region FROM customer WHERE customer.id = customer_id",
                "coalesce((SELECT c.region || c.code FROM customer AS c WHERE customer_id = c.id AND region != 'b'), 'none')",
                "'x' WHERE EXISTS (SELECT 1 FROM customer WHERE customer.id = {table}.customer_id AND region = 'a')",
                "(SELECT region FROM customer WHERE id = {table}.customer_id OR code = 'a')"))
        .replace("{table}", choose("job", "job", "line"));
  }

  private String generateExtraction() {
    boolean isComposite = jobKey.contains(",");
    String keyType = schema.contains("job(id INTEGER") ? "INTEGER" : "TEXT";
    String columns =
        "job_id " + keyType + " NOT NULL, " + (isComposite ? "job_part INT NOT NULL, " : "");
    String names = isComposite ? "job_id, job_part" : "job_id";
    String shape =
        choose(
            "id INTEGER PRIMARY KEY, {columns}",
            "id INTEGER PRIMARY KEY, {columns}, UNIQUE({names})",
            "{columns}, PRIMARY KEY({names})");
    String join =
        choose(
            "",
            "",
            " JOIN customer AS c ON c.id = customer_id",
            " LEFT JOIN customer c ON customer_id = c.id AND c.code != 'b'");
    String value =
        choose(
            "{in}",
            "{in}",
            "coalesce({in}, 0) || hex(randomblob(2))",
            "(SELECT region FROM customer WHERE id = customer_id) || {in}");
    String insert =
        Text.format(
            "INSERT %sINTO {t}({names}, owner_id, value) SELECT job.{key}, customer_id, %s FROM job%s%s",
            choose("", "", "", "OR IGNORE "),
            join.isEmpty() ? value : "coalesce(c.region, {in})",
            join,
            choose("", " WHERE {in} NOTNULL", " WHERE {in} IN ('a', 1, 2)"));
    return Text.format(
            "CREATE TABLE {t}(%s, FOREIGN KEY({names}) REFERENCES job %s); %s%s",
            shape.replace(
                "{columns}",
                columns
                    + "owner_id INT REFERENCES customer, value "
                    + choose("", "", "CHECK (value IS NOT 'c')")),
            choose("", "ON DELETE CASCADE"),
            insert,
            shape.endsWith("}") && random.nextInt(3) == 0 ? "; " + insert : "")
        .replace("{names}", names);
  }

  private String choose(String... texts) {
    return texts[random.nextInt(texts.length)];
  }
}
