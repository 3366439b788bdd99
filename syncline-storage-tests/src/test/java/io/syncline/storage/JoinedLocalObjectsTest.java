package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.queryRows;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.localtrigger.TriggerFailureLog;
import io.syncline.storage.migration.MigrationFleet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A site that merges rows and one that joins later must derive the same local rows as the author.
 */
class JoinedLocalObjectsTest {
  private static final String LOCAL_OBJECTS =
      """
      CREATE TABLE local_total(id PRIMARY KEY, cents);
      CREATE VIRTUAL TABLE local_search USING fts5(note);
      CREATE VIRTUAL TABLE local_area USING rtree(id, low, high);
      CREATE TRIGGER local_line AFTER INSERT ON line BEGIN
        UPDATE local_total SET cents = cents + NEW.cents WHERE id = NEW.job_id;
        INSERT INTO local_area VALUES (NEW.cents, 0, 1); END;
      CREATE TRIGGER local_job AFTER INSERT ON job BEGIN
        INSERT INTO local_total VALUES (NEW.id + 0, 0);
        INSERT INTO local_search(rowid, note) VALUES (NEW.id + 0, NEW.note); END;
      CREATE TRIGGER local_replace BEFORE INSERT ON job BEGIN
        DELETE FROM local_search WHERE rowid IN (SELECT id + 0 FROM job WHERE id = NEW.id); END;
      INSERT INTO local_search(local_search, rank) VALUES ('rank', 'bm25(10.0)');
      INSERT INTO local_search(rowid, note) VALUES (-1, 'pump manual');
      INSERT INTO local_area VALUES (1, 2, 3)""";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id INTEGER PRIMARY KEY, parent_id INT, category)",
        "(id TEXT NOT NULL PRIMARY KEY, parent_id INT, category)",
        "(id TEXT PRIMARY KEY, parent_id TEXT, category) WITHOUT ROWID"
      })
  void firesFirstRowTriggerAndFindsParentsInRandomForest(String definition) {
    Random random = new Random(definition.hashCode());
    List<Integer> keys = new ArrayList<>(IntStream.rangeClosed(1, 600).boxed().toList());
    Collections.shuffle(keys, random);
    StringBuilder valuesSql = new StringBuilder("(701, 701, 0), (702, 999, 0)");
    for (int index = 0; index < keys.size(); index++) {
      String parentKey = index < 5 ? "NULL" : keys.get(random.nextInt(index)).toString();
      valuesSql.append(Text.format(", (%d, %s, %d)", keys.get(index), parentKey, index % 20));
    }
    compareJoinedRows(definition, valuesSql.toString(), "local_parent", "local_category", "node");
  }

  @Test
  void listsAbsentParentInReferenceCycle() {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      Replica author =
          insertNodes(
              fleet,
              "(id INTEGER PRIMARY KEY, parent_id, category)",
              "(1, 2, 7), (2, 1, 8), (3, NULL, 9)");
      Replica joined = fleet.joinFrom(author);
      String sql = "SELECT category FROM local_parent WHERE id < 3 ORDER BY id";
      assertThat(queryRows(joined, sql))
          .containsExactly("NULL", "7")
          .isEqualTo(queryRows(author, sql));
      assertThat(
              queryRows(
                  joined,
                  "SELECT row_key FROM local_trigger_failure WHERE trigger_name = 'local_lookup'"))
          .containsExactly("'1'");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO local_next SELECT category FROM outer_view WHERE id = NEW.id + 1",
        "INSERT INTO local_request VALUES (NEW.id + 1)"
      })
  void findsRowsThroughViewOrNestedTrigger(String lookupSql) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      Replica author =
          insertNodes(
              fleet,
              Text.format(
                  """
                  (id INTEGER PRIMARY KEY, parent_id, category);
                  CREATE VIEW inner_view AS SELECT * FROM node;
                  CREATE VIEW outer_view AS SELECT * FROM inner_view;
                  CREATE TABLE local_next(category); CREATE TABLE local_request(id);
                  CREATE TRIGGER local_nested AFTER INSERT ON local_request BEGIN
                    INSERT INTO local_next SELECT category FROM node WHERE id = NEW.id; END;
                  CREATE TRIGGER local_indirect AFTER INSERT ON node BEGIN %s; END""",
                  lookupSql),
              "(2, NULL, 7), (1, NULL, 8)");
      assertThat(queryRows(fleet.joinFrom(author), "SELECT * FROM local_next"))
          .containsExactly("7");
    }
  }

  /**
   * One trigger tests for a group's first row and looks up a parent. Neither the keys nor the
   * timestamps put parents first.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT p.category FROM node c JOIN node p ON c.parent_id = p.id WHERE c.id = NEW.id",
        "SELECT category FROM node_view WHERE id IN (NEW.parent_id)",
        "SELECT category FROM node WHERE code = 'n' || NEW.parent_id",
        "SELECT category FROM node WHERE number = NEW.parent_id",
        "SELECT value + 1 FROM local_lookup WHERE id = NEW.parent_id",
        "WITH up(id) AS (SELECT NEW.id UNION SELECT parent_id FROM node JOIN up USING (id)) SELECT count(*) FROM up"
      })
  void showsExactlyEarlierRowsAndFindsParents(String lookupSql) {
    Random random = new Random(lookupSql.hashCode());
    List<Integer> keys = new ArrayList<>(IntStream.rangeClosed(1, 60).boxed().toList());
    Collections.shuffle(keys, random);
    List<String> inserts =
        IntStream.range(0, keys.size())
            .mapToObj(
                index ->
                    Text.format(
                        "INSERT INTO node VALUES (%1$d, %2$s, %3$d, 'n%1$d', %1$d);",
                        keys.get(index),
                        index == 0 ? "NULL" : keys.get(random.nextInt(index)).toString(),
                        index % 7))
            .toList();
    try (ReplicaFixture fleet = new ReplicaFixture(directory);
        Database plain = Database.createInMemory()) {
      String schemaSql =
          Text.format(
              """
          CREATE TABLE node(id INTEGER PRIMARY KEY, parent_id, category, code UNIQUE, number);
          CREATE VIEW node_view AS SELECT * FROM node;
          CREATE TABLE local_first(category); CREATE TABLE local_lookup(id, value, unannounced_count);
          CREATE TRIGGER local_insert AFTER INSERT ON node BEGIN
            INSERT INTO local_first SELECT NEW.category WHERE (SELECT count(*) FROM node_view WHERE category = NEW.category) = 1;
            INSERT INTO local_lookup VALUES (NEW.id, coalesce((%s), 0), (SELECT count(*) FROM node) - (SELECT count(*) FROM local_lookup));
          END;""",
              lookupSql);
      fleet.publishMigration(schemaSql);
      plain.executeScript(schemaSql + String.join("", inserts));
      Replica author = fleet.createReplica();
      Replica receiver = fleet.createReplica();
      List<String> shuffledInserts = new ArrayList<>(inserts);
      if (!lookupSql.contains(
          "||")) { // Only the timestamps can order a lookup of a computed value.
        Collections.shuffle(shuffledInserts, random);
      }
      ReplicaFixture.mergeBatches(
          receiver, fleet.commitBatch(author, String.join("", shuffledInserts)));

      for (Replica site : List.of(receiver, fleet.joinFrom(author))) {
        for (String sql :
            List.of(
                "SELECT * FROM local_first ORDER BY 1", "SELECT * FROM local_lookup ORDER BY 1")) {
          assertThat(queryRows(site, sql))
              .as(sql)
              .isEqualTo(
                  plain.queryList(
                      sql,
                      row ->
                          IntStream.range(0, row.getColumnCount())
                              .mapToObj(row::getString)
                              .collect(joining(","))));
        }
        assertThat(TriggerFailureLog.listWarnings(site.getDatabase())).isEmpty();
      }
    }
  }

  /**
   * A migration's rows, like adopted ones, have no order of insertion. Every lookup has a result in
   * the complete table.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM node WHERE code = 'n' || NEW.parent_id",
        "SELECT id FROM node WHERE category = NEW.category AND is_header",
        "SELECT max(id) FROM node_view WHERE upper(code) = printf('N%d', NEW.parent_id)",
        "SELECT p.id FROM node c LEFT JOIN node p ON substr(p.code, 2) = c.parent_id || '' WHERE c.id = NEW.id",
        "SELECT id FROM node WHERE 'n' || NEW.parent_id || '/' LIKE code || '/%' ORDER BY id LIMIT 1"
      })
  void findsUnorderedRowByComputedValueOrCondition(String lookupSql) {
    try (MigrationFleet fleet =
        createUnorderedNodes(
            "INSERT INTO local_result VALUES (NEW.id, (" + lookupSql + "), random())")) {
      Database joined = fleet.joinFromSnapshot().getDatabase();

      assertThat(
              joined.queryLong(
                  "SELECT count(*) FROM local_result JOIN node AS new USING (id) WHERE value = ("
                      + lookupSql
                      + ")"))
          .isEqualTo(60);
      assertThat(TriggerFailureLog.listWarnings(joined)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO local_request VALUES (NEW.id, 'n' || NEW.parent_id)",
        "INSERT INTO local_result SELECT NEW.id, count(*), random() FROM node WHERE category = NEW.category",
        "INSERT INTO local_result SELECT NEW.id, count(*), 0 FROM local_result WHERE id % 7 = NEW.id % 7",
        "INSERT INTO local_search(rowid, codes) SELECT NEW.id, group_concat(code) FROM node WHERE category = NEW.category"
      })
  void listsTriggerWhoseResultDependsOnUnknownOrder(String bodySql) {
    try (MigrationFleet fleet = createUnorderedNodes(bodySql)) {
      assertThat(TriggerFailureLog.listWarnings(fleet.joinFromSnapshot().getDatabase()))
          .singleElement()
          .asString()
          .contains("local_insert", "depends on the order");
    }
  }

  private MigrationFleet createUnorderedNodes(String bodySql) {
    Random random = new Random(bodySql.hashCode());
    List<Integer> keys = new ArrayList<>(IntStream.rangeClosed(1, 60).boxed().toList());
    Collections.shuffle(keys, random);
    MigrationFleet fleet = new MigrationFleet(directory);
    fleet.migrate(
        Text.format(
            """
      CREATE TABLE node(id INTEGER PRIMARY KEY, parent_id, category, code, is_header);
      CREATE VIEW node_view AS SELECT * FROM node;
      CREATE TABLE local_result(id, value, token); CREATE TABLE local_request(node_id, name); CREATE TABLE local_first(category);
      CREATE VIRTUAL TABLE local_search USING fts5(codes, content='');
      CREATE TRIGGER local_nested AFTER INSERT ON local_request BEGIN
        INSERT INTO local_result SELECT NEW.node_id, id, 0 FROM node WHERE code = NEW.name; END;
      CREATE TRIGGER local_group AFTER INSERT ON node WHEN (SELECT count(*) FROM node WHERE category = NEW.category) = 1 BEGIN
        INSERT INTO local_first VALUES (NEW.category); END;
      CREATE TRIGGER local_insert AFTER INSERT ON node BEGIN %s; END""",
            bodySql));
    fleet.migrate(
        IntStream.range(0, keys.size())
            .mapToObj(
                index ->
                    Text.format(
                        "(%1$d, %2$d, %3$d, 'n%1$d', %4$b)",
                        keys.get(index),
                        keys.get(random.nextInt(Math.max(1, index))),
                        index % 7,
                        index < 7))
            .collect(joining(", ", "INSERT INTO node VALUES ", "")));
    return fleet;
  }

  private void compareJoinedRows(String definition, String valuesSql, String... tableNames) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      Replica author = insertNodes(fleet, definition, valuesSql);
      Replica joined = fleet.joinFrom(author);
      for (String tableName : tableNames) {
        String sql = "SELECT * FROM " + tableName;
        assertThat(queryRows(joined, sql))
            .as(sql)
            .containsExactlyInAnyOrderElementsOf(queryRows(author, sql));
      }
    }
  }

  private static Replica insertNodes(ReplicaFixture fleet, String definition, String valuesSql) {
    fleet.publishMigration("CREATE TABLE node" + definition);
    fleet.publishMigration(
        """
        CREATE TABLE local_category(name); CREATE TABLE local_parent(id, category);
        CREATE TRIGGER local_first AFTER INSERT ON node
        WHEN NOT EXISTS (SELECT 1 FROM node WHERE category = NEW.category AND id != NEW.id) BEGIN
          INSERT INTO local_category VALUES (NEW.category); END;
        CREATE TRIGGER local_lookup AFTER INSERT ON node BEGIN
          INSERT INTO local_parent VALUES (NEW.id, (SELECT category FROM node AS p WHERE NEW.parent_id = p.id)); END""");
    Replica author = fleet.createReplica();
    fleet.commitBatch(author, "INSERT INTO node VALUES " + valuesSql);
    return author;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id INTEGER PRIMARY KEY, parent_id, name)",
        "(id INT NOT NULL UNIQUE, parent_id, name)",
        "(id INT, parent_id, name, PRIMARY KEY(id DESC)) WITHOUT ROWID"
      })
  void findsReferencedRowsAndCountsChildrenOnce(String definition) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration("CREATE TABLE asset" + definition);
      fleet.publishMigration(
          """
          CREATE TABLE owner(id INTEGER PRIMARY KEY, name);
          CREATE TABLE part(id INTEGER PRIMARY KEY, asset_id REFERENCES asset(id));
          CREATE TABLE local_summary(id, parent_name NOT NULL, owner_name NOT NULL, part_count);
          CREATE TRIGGER local_asset AFTER INSERT ON asset WHEN NEW.parent_id IS NOT NULL BEGIN
            INSERT INTO local_summary VALUES (NEW.id, (SELECT name FROM asset WHERE id = NEW.parent_id),
              (SELECT name FROM owner), (SELECT count(*) FROM part WHERE asset_id = NEW.id)); END;
          CREATE TRIGGER local_part AFTER INSERT ON part BEGIN
            UPDATE local_summary SET part_count = part_count + 1 WHERE id = NEW.asset_id; END;
          CREATE TRIGGER local_owner AFTER INSERT ON owner BEGIN SELECT 1; END""");
      Replica author = fleet.createReplica();
      fleet.commitBatch(
          author,
          """
          INSERT INTO owner VALUES (1, 'mill');
          INSERT INTO asset VALUES (9, NULL, 'boiler'), (2, 9, 'valve');
          INSERT INTO part VALUES (1, 2)""");

      Replica joined = fleet.joinFrom(author);

      for (String table : List.of("local_summary", "asset", "part", "owner")) {
        String sql = "SELECT * FROM " + table + " ORDER BY 1";
        assertThat(queryRows(joined, sql)).as(sql).isNotEmpty().isEqualTo(queryRows(author, sql));
      }
      assertThat(joined.sealEdits()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id INTEGER PRIMARY KEY, note TEXT, label AS (note || id) STORED)",
        "(id TEXT NOT NULL UNIQUE, note)",
        "(id TEXT PRIMARY KEY, note) WITHOUT ROWID"
      })
  void derivesSameLocalRows(String definition) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          "CREATE TABLE line(id INTEGER PRIMARY KEY AUTOINCREMENT, job_id REFERENCES job(id), cents); CREATE TABLE job"
              + definition);
      fleet.publishMigration(LOCAL_OBJECTS);
      Replica author = fleet.createReplica();
      Replica receiver = fleet.createReplica();
      ReplicaFixture.mergeBatches(
          receiver,
          fleet.commitBatch(
              author,
              "INSERT INTO job VALUES (2, 'pump'), (1, 'valve'); INSERT INTO line(job_id, cents) VALUES (2, 700)"));

      Replica joined = fleet.joinFrom(author);

      assertThat(queryRows(author, "SELECT sum(cents) FROM local_total")).containsExactly("700");
      for (Replica replica : List.of(receiver, joined)) {
        for (String source :
            List.of(
                "local_total",
                "local_area",
                "local_search('pump')",
                "local_search_config",
                "job",
                "line")) {
          String sql = "SELECT * FROM " + source + " ORDER BY 1";
          assertThat(queryRows(replica, sql)).as(sql).isEqualTo(queryRows(author, sql));
        }
        fleet.executeSql(
            replica, "INSERT INTO local_search(local_search) VALUES ('integrity-check')");
        assertThat(replica.sealEdits()).isEmpty();
        assertThat(replica.getSchema().findDrift()).isEmpty();
      }
    }
  }
}
