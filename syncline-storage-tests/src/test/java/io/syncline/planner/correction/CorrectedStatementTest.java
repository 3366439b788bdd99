package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Each form of a statement is corrected, and keeps the keys and random values of the earlier rows.
 */
class CorrectedStatementTest {
  private static final String SCHEMA =
      """
      CREATE TABLE customer(code TEXT COLLATE NOCASE PRIMARY KEY, city TEXT) WITHOUT ROWID;
      CREATE TABLE "Order"(id INTEGER PRIMARY KEY, customer TEXT REFERENCES customer ON DELETE CASCADE, "group" TEXT, cents INT, updated_at);
      CREATE TRIGGER touch AFTER UPDATE ON "Order" BEGIN UPDATE "Order" SET updated_at = datetime('now') WHERE rowid = new.rowid; END;
      CREATE VIEW large AS SELECT * FROM "Order" WHERE cents > 1;
      CREATE TABLE target(id INTEGER PRIMARY KEY AUTOINCREMENT, a, b, token TEXT);
      CREATE VIRTUAL TABLE local_search USING fts5(a, content=target, content_rowid=id);
      CREATE TRIGGER local_insert AFTER INSERT ON target BEGIN INSERT INTO local_search(rowid, a) VALUES (new.id, new.a); END;
      INSERT INTO customer VALUES ('m', 'Oslo'), ('n', 'Rome');
      INSERT INTO "Order" VALUES (5, 'm', 'x', 10, NULL), (6, 'n', 'y', 20, NULL)""";
  private static final String EARLY_EDIT = "INSERT INTO target(a) VALUES ('assigned by a laptop')";
  private static final String LATE_EDIT =
      "INSERT INTO customer VALUES ('a', 'Bern'); INSERT INTO \"Order\" VALUES (2, 'a', 'a', 5, NULL)";

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '~',
      textBlock =
          """
      insert into Target(A, b) select o."group", c.city from main."order" o left outer join customer as c on c.code = o.customer order by 1 limit 9
      INSERT INTO target(rowid, a, b) SELECT NULL, "group", sum(cents) FROM "Order" GROUP BY 2 HAVING count(*) > 0
      INSERT INTO target(a, b) SELECT * FROM customer UNION ALL SELECT "group", cents FROM "Order" UNION ALL VALUES (1, 2) RETURNING id
      INSERT INTO target(a) SELECT city FROM customer EXCEPT SELECT a FROM target
      INSERT INTO target(a) SELECT DISTINCT city FROM customer WHERE city NOT IN (SELECT a FROM target)
      INSERT INTO target(a, token) SELECT city, hex(randomblob(20)) FROM (SELECT DISTINCT city FROM customer)
      INSERT INTO target(a, b) SELECT name, total FROM (SELECT "group" AS name, sum(cents) AS total FROM "Order" GROUP BY "group") AS totals
      WITH large_order AS (SELECT o.id AS order_id, cents FROM "Order" AS o WHERE cents > 1) INSERT INTO target(a, b) SELECT order_id, cents FROM large_order
      INSERT INTO target(a, b) SELECT id, cents FROM large
      INSERT INTO target(a, b) SELECT code, column1 FROM customer, (VALUES ('home'), ('work'))
      INSERT INTO target(a) VALUES ('first'); INSERT INTO target(a) SELECT code FROM customer; INSERT INTO target(a) VALUES ('last'); UPDATE target SET b = 1 WHERE id = last_insert_rowid()
      CREATE UNIQUE INDEX target_a ON target(a); INSERT INTO target(a, b) SELECT "group", cents FROM "Order", customer WHERE true ON CONFLICT(a) DO UPDATE SET b = max(b, excluded.b)
      INSERT INTO target(a) SELECT code FROM customer; UPDATE target AS t SET token = hex(randomblob(4)) WHERE token IS NULL
      CREATE TEMP TABLE map AS SELECT id, hex(randomblob(16)) AS uuid FROM "Order"; INSERT INTO target(id, a, token) SELECT id, cents, uuid FROM "Order" JOIN map USING (id); DROP TABLE map
      CREATE TRIGGER audit AFTER UPDATE ON "Order" BEGIN INSERT INTO target(a, token) VALUES (new.id, hex(randomblob(4))); END; UPDATE "Order" SET cents = cents + 1
      """)
  void givesResultOfPlainSqlite(String sql, @TempDir Path directory) {
    try (CorrectionFleet fleet = new CorrectionFleet(directory, 2, WriterMode.SQL, SCHEMA);
        Database plain = Database.createInMemory()) {
      Replica laptop = fleet.getReplicas().get(1);
      fleet.editRows(laptop, EARLY_EDIT);
      fleet.syncAll();
      assertThat(fleet.publishMigration(sql)).doesNotContain("not corrected");
      List<String> firstRows =
          CorrectionFleet.queryRows(fleet.getHeadquarters().getDatabase(), "SELECT * FROM target");

      fleet.editRows(laptop, LATE_EDIT);
      fleet.syncAll();

      plain.executeScript(String.join(";", SCHEMA, EARLY_EDIT, LATE_EDIT, sql));
      String query =
          "SELECT a, b, length(token) FROM target UNION ALL SELECT id, cents, length(updated_at) FROM \"Order\"";
      assertThat(CorrectionFleet.queryRows(laptop.getDatabase(), query))
          .isEqualTo(CorrectionFleet.queryRows(plain, query));
      assertThat(CorrectionFleet.queryRows(laptop.getDatabase(), "SELECT * FROM target"))
          .containsAll(firstRows)
          .hasSizeGreaterThan(firstRows.size());
      assertThat(laptop.getQuarantine().listDroppedValues(0, 1)).isEmpty();
    }
  }
}
