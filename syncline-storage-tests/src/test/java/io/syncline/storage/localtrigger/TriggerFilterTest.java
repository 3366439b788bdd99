package io.syncline.storage.localtrigger;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TriggerFilterTest {
  private static final String SCHEMA =
      """
      CREATE TABLE job(id INTEGER PRIMARY KEY AUTOINCREMENT, title TEXT UNIQUE,
        notes TEXT DEFAULT 'a definition that is longer than the limit of the stub schema');
      CREATE TABLE audit(source);
      CREATE TRIGGER _syncline_capture_1 AFTER INSERT ON job BEGIN INSERT INTO audit VALUES ('capture'); END;
      CREATE TRIGGER shared AFTER INSERT ON job BEGIN INSERT INTO audit VALUES ('shared'); END""";
  private static final String LOCAL_TRIGGER =
      "CREATE TRIGGER local_a AFTER INSERT ON job BEGIN INSERT INTO audit VALUES ('local'); END";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesOnlyLocalTriggersAfterSchemaChange(boolean isLocked, @TempDir Path directory) {
    Path file = directory.resolve("data.db");
    try (Database application = Database.create(file, Clock.SYSTEM);
        Database filtered = Database.openWithoutSchema(file, Clock.SYSTEM)) {
      application.executeScript(SCHEMA);
      TriggerFilter.createProbe(application);
      TriggerFilter filter = new TriggerFilter(filtered, true);
      filter.refreshSchema();
      application.executeScript(LOCAL_TRIGGER);

      if (isLocked) {
        application.runInTransaction(filter::refreshSchema);
      } else {
        filter.refreshSchema();
      }
      filtered.runInTransaction(
          () -> {
            filter.hideTriggers();
            filtered.execute("INSERT INTO job(title) VALUES ('merged')");
            filter.checkTriggersHidden();
          });

      assertThat(listSources(application)).containsExactly("local");
      application.executeScript("DELETE FROM audit; INSERT INTO job(title) VALUES ('own')");
      assertThat(listSources(application)).containsExactlyInAnyOrder("capture", "local", "shared");
      assertThat(application.queryList("PRAGMA integrity_check", row -> row.getString(0)))
          .containsExactly("ok");
    }
  }

  private static List<String> listSources(Database database) {
    return database.queryList("SELECT source FROM audit", row -> row.getString(0));
  }
}
