package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlSyntaxException;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.schema.ReferenceRules;
import io.syncline.storage.schema.SchemaObject;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Set {@code -Dsyncline.fuzz.firstSeed} and {@code -Dsyncline.fuzz.seedCount} for a long run. */
class MigrationFuzzTest {
  private static final long FIRST_SEED = Long.getLong("syncline.fuzz.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("syncline.fuzz.seedCount", 3000);
  private static final List<Migration> HISTORY =
      CatalogDerivationTest.planMigrations(SqlMutator.BASE_SCHEMA);

  @TempDir Path directory;

  @Test
  @Tag("full")
  void refusesScriptOrAppliesItToSiteWithInvalidRows() {
    long acceptedCount = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      String sql = new SqlMutator(seed).generateScript();
      try {
        parseStatements(sql);
        applyToSite(MigrationPlanner.planNext(HISTORY, sql, Clock.SYSTEM).migration());
        acceptedCount++;
      } catch (SchemaRefusedException refusal) {
        assertThat(refusal.getObstacles()).as("seed=%d", seed).isNotEmpty();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(Text.format("seed=%d: %s", seed, sql), e);
      }
    }
    System.out.printf(Locale.ROOT, "seedCount=%d, acceptedCount=%d%n", SEED_COUNT, acceptedCount);
    assertThat(acceptedCount).isGreaterThan(SEED_COUNT / 100);
  }

  @Test
  void decodesOrRejectsCorruptedMigration() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] original = HISTORY.get(0).encode();
      byte[] bytes =
          Arrays.copyOf(
              original, original.length - (seed % 4 == 0 ? random.nextInt(original.length) : 0));
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      assertThatCode(() -> decodeIfValid(bytes)).as("seed=%d", seed).doesNotThrowAnyException();
    }
  }

  private static void decodeIfValid(byte[] bytes) {
    try {
      assertThat(Migration.decode(bytes).encode()).isEqualTo(bytes);
    } catch (MalformedDataException rejection) {
      assertThat(rejection).message().isNotBlank();
    }
  }

  /** The shell and the driver call the parsers on text that SQLite has not validated. */
  private static void parseStatements(String sql) {
    try {
      SqlScript.isComplete(sql);
      for (SqlStatement statement : SqlScript.splitStatements(sql)) {
        statement.changesReplicatedSchema();
        statement.findWrittenTables();
        if (statement.getKind() == StatementKind.CREATE_TABLE) {
          TableDefinition.parse(statement.getSql());
        } else if (statement.getKind() == StatementKind.CREATE_INDEX) {
          IndexDefinition.parse(statement);
        }
      }
    } catch (SqlSyntaxException rejection) {
      assertThat(rejection).hasMessageContaining("line");
    }
  }

  private void applyToSite(Migration migration) {
    Path file = directory.resolve("site.db");
    try (TestSite site = new TestSite(file, 2)) {
      site.applyMigrations(HISTORY);
      site.executeSql(
          """
          PRAGMA ignore_check_constraints = ON;
          INSERT INTO job VALUES (1, '{', 0.1, x'00', -9223372036854775808), (2, 'now', NULL, NULL, NULL);
          INSERT INTO line VALUES ('k', 1, '{', 0.5), ('k', 2, '{', 0.5);
          """);
      site.applyMigrations(List.of(migration));
      assertThat(site.queryRows("PRAGMA integrity_check")).containsExactly("'ok'");
      assertThat(site.readEditVersions()).containsExactly(1, 1, 1, 1);
      assertThat(
              ReferenceRules.findBrokenObjects(site.database, SchemaObject.readAll(site.database)))
          .isEmpty();
    } finally {
      DatabaseFiles.deleteDatabase(file);
    }
  }
}
