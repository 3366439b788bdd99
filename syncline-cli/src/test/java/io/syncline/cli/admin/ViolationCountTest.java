package io.syncline.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.capture.Violations;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ViolationCountTest {
  @Test
  void countsEveryConstraintBeyondThousandViolatingRows(@TempDir Path root) {
    Path file = root.resolve("application.db");
    try (Database database = Database.create(file, Clock.SYSTEM)) {
      database.executeScript(
          "CREATE TABLE a(id INT PRIMARY KEY NOT NULL, size CHECK (size > 0)); CREATE TABLE b(id INT PRIMARY KEY NOT NULL, size CHECK (size > 0))");
    }
    try (Site site =
            Headquarters.createFleet(
                root.resolve("hq"), "hq", file, Clock.SYSTEM, new SecureRandom());
        Replica replica = site.openReplica()) {
      replica
          .getDatabase()
          .executeScript(
              """
          PRAGMA ignore_check_constraints = ON;
          WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series LIMIT 1000)
          INSERT INTO a SELECT id, 0 FROM series;
          INSERT INTO b VALUES (1, 0)""");

      assertThat(
              new Violations(replica.getDatabase(), replica.getSchema().getCatalog())
                  .countViolationsByConstraint())
          .map(count -> count.tableName() + "=" + count.rowCount())
          .containsExactly("a=1000", "b=1");
    }
  }
}
