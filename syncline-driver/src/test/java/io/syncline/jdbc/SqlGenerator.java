package io.syncline.jdbc;

import io.syncline.core.util.Text;
import java.util.Random;

/** Generates a schema around the table {@code t}, and statements that often conflict in it. */
final class SqlGenerator {
  private final Random random;
  private final boolean hasRowidKey;
  private final String keyColumns;

  SqlGenerator(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    hasRowidKey = random.nextBoolean();
    keyColumns = hasRowidKey ? "id" : chooseOne("id", "id", "id, site", "site, id");
  }

  boolean hasRowidKey() {
    return hasRowidKey;
  }

  String generateSchema() {
    String keyAction = chooseOne("", "", generateAction());
    String table =
        Text.format(
            """
            CREATE TABLE t(id %s, site INT NOT NULL DEFAULT 1, a %s %s %s, b TEXT %s %s,
              c INT DEFAULT 2 %s %s %s %s) %s;
            """,
            hasRowidKey
                ? "INTEGER PRIMARY KEY"
                    + keyAction
                    + " AUTOINCREMENT "
                    + chooseOne("", "", "CHECK (id <> 5)")
                : chooseOne("INT", "TEXT", "TEXT COLLATE NOCASE", "REAL", "") + " NOT NULL",
            chooseOne("INT", "TEXT", "REAL", ""),
            chooseOne("", "NOT NULL", "NOT NULL DEFAULT 1", "CHECK (a < '4')"),
            chooseOne("", "UNIQUE"),
            chooseOne("", "COLLATE NOCASE", "NOT NULL DEFAULT 'a'"),
            chooseOne("", "UNIQUE"),
            chooseOne("", "NOT NULL ON CONFLICT IGNORE"),
            chooseOne(
                "",
                "",
                ", g INT AS (CAST(c || length(b) AS INT)) " + chooseOne("", "STORED") + " UNIQUE"),
            hasRowidKey ? "" : ", PRIMARY KEY(" + keyColumns + ")" + keyAction,
            chooseOne("", ", UNIQUE(c, b COLLATE NOCASE)")
                + chooseOne("", ", CHECK (site)", ", CHECK (coalesce(site, a, b, c))"),
            hasRowidKey ? "" : chooseOne("", "WITHOUT ROWID"));
    return table
        + chooseOne(
            "",
            "CREATE UNIQUE INDEX u ON t(lower(b), c);",
            "CREATE UNIQUE INDEX u ON t(B) WHERE c <> '2';",
            "CREATE UNIQUE INDEX u ON t(a DESC) WHERE 1 = c OR b IS NULL;",
            "CREATE UNIQUE INDEX u ON t(c) WHERE id > 2;")
        + Text.format(
            """
            CREATE TABLE child(n INT NOT NULL PRIMARY KEY, id, site DEFAULT 1,
              FOREIGN KEY(%s) REFERENCES t %s);
            CREATE TABLE log(n INT NOT NULL PRIMARY KEY, event TEXT, a, b);
            """,
            keyColumns, chooseOne("", "ON DELETE CASCADE ON UPDATE CASCADE", "ON DELETE SET NULL"))
        + chooseOne("", generateTriggers());
  }

  /** An UPDATE of several rows selects them by key, so that no query plan changes their order. */
  String generateStatement() {
    String clause =
        chooseOne("", "", "", "OR IGNORE", "OR REPLACE", "OR FAIL", "OR ABORT", "OR ROLLBACK");
    String insert = "INSERT " + clause + " INTO t(id, a, b, c) VALUES" + generateRow(generateKey());
    String upsert = insert + " ON CONFLICT(" + keyColumns + ") DO ";
    String update = "UPDATE " + clause + " t SET %s WHERE id = " + generateKey();
    return chooseOne(
        insert,
        insert + "," + generateRow(generateKey()) + "," + generateRow(generateKey()),
        insert + " RETURNING *",
        "INSERT " + clause + " INTO t(id, a, b, c) VALUES" + generateRow("NULL") + " RETURNING id",
        upsert + "NOTHING",
        insert + " ON CONFLICT DO " + chooseOne("NOTHING", "UPDATE SET c = 3 RETURNING id"),
        upsert + "UPDATE SET a = excluded.a, c = excluded.c RETURNING id, a",
        Text.format(update, "a = " + generateNumber()),
        "UPDATE "
            + clause
            + " t SET "
            + chooseOne("a = 5 - a", "c = c % 4 + 1", "b = " + generateText())
            + Text.format(" WHERE (%1$s) IN (SELECT %1$s FROM t)", keyColumns),
        Text.format(update, "b = " + generateText() + ", c = " + generateNumber()) + " RETURNING b",
        Text.format(update, "id = " + chooseOne("-1", generateKey()) + ", b = " + generateText()),
        "INSERT INTO child(n, id) VALUES(" + random.nextInt(3) + ", " + generateKey() + ")",
        chooseOne("DELETE FROM child", "DELETE FROM t WHERE id > 6 OR id = " + generateKey()));
  }

  private String generateAction() {
    String action = chooseOne("", "", "", "", "IGNORE", "REPLACE", "FAIL", "ROLLBACK");
    return action.isEmpty() ? "" : " ON CONFLICT " + action;
  }

  private String generateTriggers() {
    StringBuilder triggers = new StringBuilder();
    for (String time : new String[] {"BEFORE", "AFTER"}) {
      for (String event : new String[] {"INSERT", "UPDATE", "DELETE"}) {
        triggers.append(
            Text.format(
                """
                CREATE TRIGGER log_%1$s_%2$s %1$s %2$s ON t BEGIN
                  INSERT INTO log SELECT count(*), '%1$s %2$s', %3$s.a, %3$s.b FROM log;
                  SELECT RAISE(ABORT, 'refused %1$s %2$s') WHERE %3$s.c = %4$d AND %3$s.b = 'b';
                END;
                """,
                time, event, event.equals("DELETE") ? "OLD" : "NEW", random.nextInt(8)));
      }
    }
    return triggers.toString();
  }

  private String generateRow(String key) {
    return "(" + String.join(", ", key, generateNumber(), generateText(), generateNumber()) + ")";
  }

  private String generateKey() {
    return Integer.toString(1 + random.nextInt(6));
  }

  private String generateNumber() {
    return chooseOne("1", "2", "3", "4", "'2'", "1.0", "NULL");
  }

  private String generateText() {
    return chooseOne("'a'", "'A'", "'b'", "'cc'", "7", "NULL");
  }

  private String chooseOne(String... options) {
    return options[random.nextInt(options.length)];
  }
}
