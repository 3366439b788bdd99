package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The outbox grows with what a statement changes, and still determines every write. */
class LargeValueCaptureTest extends CapturedSiteTestBase {
  private static final String PHOTO =
      "CREATE TABLE photo(id INTEGER PRIMARY KEY, caption TEXT COLLATE NOCASE, image BLOB)";

  /** Several have equal digests, and the lengths lie on both sides of the limit. */
  private static final List<String> VALUES =
      List.of(
          "NULL",
          "zeroblob(1024)",
          "zeroblob(1025)",
          "zeroblob(1026)",
          "'a' || hex(zeroblob(600))",
          "'A' || hex(zeroblob(600))",
          "hex(zeroblob(600)) || 'é'",
          "CAST('a' || hex(zeroblob(600)) AS BLOB)",
          "'_syncline_digest' || printf('%.64c', 'F')");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT OR IGNORE INTO photo SELECT * FROM photo | 0
      INSERT OR IGNORE INTO photo VALUES (1, NULL, randomblob(100000)) | 0
      INSERT INTO photo(id) VALUES (1) ON CONFLICT DO UPDATE SET caption = 1 | 1
      INSERT INTO photo SELECT * FROM photo WHERE id ON CONFLICT DO UPDATE SET caption = 1, image = excluded.image | 1
      UPDATE photo SET caption = 1, image = image | 1
      """)
  void copiesNoUnchangedLargeValue(String sql, int editCount) {
    createSite(PHOTO);
    site.executeAsMerge("INSERT INTO photo VALUES (1, hex(randomblob(50000)), randomblob(100000))");

    site.execute(sql);

    assertThat(site.outbox.countBytesAfter(0)).isLessThan(500);
    assertThat(site.describeEdits())
        .isEqualTo(Collections.nCopies(editCount, "UPDATE photo[1] caption='1'"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void reconcilesSkippedWritesOfLargeValues(int seed) {
    createSite(PHOTO);
    site.execute(
        """
        CREATE TEMP TABLE mode AS SELECT 0 AS is_skipping;
        CREATE TEMP TRIGGER skip_insert AFTER INSERT ON photo BEGIN SELECT RAISE(IGNORE) FROM mode WHERE is_skipping; END;
        CREATE TEMP TRIGGER skip_update AFTER UPDATE ON photo BEGIN SELECT RAISE(IGNORE) FROM mode WHERE is_skipping; END""");
    Random random = new Random(seed);
    List<String> templates =
        List.of(
            "REPLACE INTO photo VALUES (1, %s, %s)",
            "INSERT OR IGNORE INTO photo VALUES (1, %s, %s)",
            "INSERT INTO photo VALUES (1, %s, %s) ON CONFLICT DO UPDATE SET image = excluded.image",
            "UPDATE photo SET caption = %s");
    for (int index = 0; index < 400; index++) {
      site.execute("UPDATE mode SET is_skipping = " + random.nextInt(4));
      site.execute(
          Text.format(
              templates.get(random.nextInt(templates.size())),
              VALUES.get(random.nextInt(VALUES.size())),
              VALUES.get(random.nextInt(VALUES.size()))));
      if (random.nextInt(3) == 0) {
        site.assertEditsReproduceTables();
      }
    }
  }
}
