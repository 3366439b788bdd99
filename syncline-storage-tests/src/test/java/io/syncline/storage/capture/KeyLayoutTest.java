package io.syncline.storage.capture;

import static io.syncline.storage.capture.CapturedSite.SITE_ID;
import static io.syncline.storage.capture.KeyLayout.MIN_LARGE_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.storage.capture.KeyLayout.Zone;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The keys that the triggers choose in each zone of the layout. */
class KeyLayoutTest extends CapturedSiteTestBase {
  private long clockErrorMillis;

  static List<Zone> listZones() {
    return KeyLayout.listZones(SITE_ID);
  }

  @BeforeEach
  void createTable() {
    createSite("CREATE TABLE item(id INTEGER PRIMARY KEY, label)");
  }

  @Test
  void givesEachRunToOneSite() {
    List<Integer> siteIds = List.of(1, 2, 8_191, 8_192, 8_193, 16_383, 16_384, 16_385, 262_143);
    Random random = new Random(1);
    for (int index = 0; index < 5_000; index++) {
      int siteId = siteIds.get(index % siteIds.size());
      long maxKey = random.nextLong(index % 5 == 0 ? 1L << 62 : MIN_LARGE_KEY);
      KeyLayout.Run run = KeyLayout.findRunAbove(maxKey, siteId).orElseThrow();
      assertThat(run.firstKey()).isGreaterThan(maxKey);
      assertThat(run.lastKey() < MIN_LARGE_KEY).isEqualTo(maxKey < MIN_LARGE_KEY);
      for (long key : List.of(run.firstKey(), run.lastKey())) {
        assertThat(siteIds).filteredOn(id -> KeyLayout.isKeyOfSite(key, id)).containsOnly(siteId);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listZones")
  void assignsConsecutiveKeysUpToRowLimit(Zone zone) {
    Random random = new Random(zone.firstRun());
    long maxKey = zone.firstRun() - 1;
    site.executeAsMerge("INSERT INTO item(id) VALUES(" + maxKey + ")");
    for (int index = 0; index < 120; index++) {
      switch (random.nextInt(8)) {
        case 0 -> advanceClock(Duration.ofMillis(random.nextInt(-60_000, 600_000)));
        case 1 -> site.execute("DELETE FROM item WHERE id >= " + zone.firstRun());
        case 2 -> site.execute("BEGIN; INSERT INTO item(label) VALUES(1), (2); ROLLBACK");
        case 3 -> {
          maxKey += random.nextLong(1, 2L * zone.runLength() + 1);
          site.execute("INSERT INTO item(id) VALUES(" + maxKey + ")");
        }
        default -> {}
      }
      int rowCount = index % 25 == 0 ? zone.rowLimit() : 1 + random.nextInt(zone.rowLimit()) / 25;
      List<Long> keys = insertRows(rowCount);
      assertThat(keys.get(0)).isGreaterThan(maxKey);
      maxKey = keys.get(rowCount - 1);
      assertThat(maxKey).isEqualTo(keys.get(0) + rowCount - 1).isLessThan(zone.lastRun());
      assertThat(List.of(keys.get(0), maxKey)).allMatch(key -> KeyLayout.isKeyOfSite(key, SITE_ID));
    }
    assertThat(site.dumpRows("SELECT * FROM syncline_key_gaps")).isEmpty();
  }

  @Test
  void reportsGapsOfLargerStatement() {
    List<Long> keys = insertRows(40_000);
    HashSet<Long> keySet = new HashSet<>(keys);

    assertThat(keys).filteredOn(key -> !keySet.contains(key + 1)).hasSize(3);
    assertThat(site.dumpRows("SELECT table_name, gap_count FROM syncline_key_gaps"))
        .containsExactly("['item', 2]");
    assertThat(KeyGaps.describeGaps(site.database)).singleElement().asString().startsWith("item:");
  }

  @Test
  void usesFewKeysForWrongClock() {
    site.executeAsMerge("INSERT INTO item(id) VALUES(1 << 50)");
    long firstKey = insertRows(1).get(0);
    for (int dayCount : List.of(3_653, -3_653, 31)) {
      advanceClock(Duration.ofDays(dayCount).plusHours(23));
      assertThat(insertRows(1).get(0) - firstKey).isLessThan(MIN_LARGE_KEY / 10_000);
    }
  }

  @Test
  void keepsSiteIdBitsOfFirstReleaseInTableWithLargeKeys() {
    site.executeAsMerge("INSERT INTO item(id) VALUES((222000000 << 31) + (9 << 13))");
    site.execute("REPLACE INTO item SELECT * FROM item; DELETE FROM item");

    assertThat(insertRows(9_000)).allMatch(key -> (key >> 13 & 262_143) == SITE_ID);
  }

  /** A rollback restores the file, including the state of key assignment. */
  @Test
  void assignsOtherKeysAfterRestoreOneHourLater() {
    for (Zone zone : listZones().subList(1, 5)) {
      site.executeAsMerge("INSERT INTO item(id) VALUES(" + zone.firstRun() + ")");
      assertThat(hasCollisionAfterRestore(Duration.ofHours(1), 5_000)).as("%s", zone).isFalse();
    }
  }

  @Test
  void assignsLargerKeysAfterDetectedRestore() {
    site.executeAsMerge("INSERT INTO item(id) VALUES(1 << 50)");
    site.execute("BEGIN");
    long lostKey = Collections.max(insertRows(5_000));
    site.execute("ROLLBACK");
    KeyCounters.skipKeys(site.database, site.getCatalog());

    assertThat(insertRows(1).get(0)).isGreaterThan(lostKey);
  }

  /** One trial collides with a probability of 1 in 512. */
  @Test
  void seldomRepeatsKeysOfNewTableAfterImmediateRestore() {
    int collisionCount = 0;
    for (int trial = 0; trial < 6; trial++) {
      collisionCount += hasCollisionAfterRestore(Duration.ofSeconds(1), 5_000) ? 1 : 0;
    }
    assertThat(collisionCount).isLessThan(3);
  }

  private boolean hasCollisionAfterRestore(Duration delay, int rowCount) {
    site.execute("BEGIN");
    HashSet<Long> lostKeys = new HashSet<>(insertRows(rowCount));
    site.execute("ROLLBACK");
    advanceClock(delay);
    return !Collections.disjoint(lostKeys, insertRows(rowCount));
  }

  private void advanceClock(Duration duration) {
    clockErrorMillis += duration.toMillis();
    site.clock.setError(clockErrorMillis);
  }

  private List<Long> insertRows(int rowCount) {
    return site.database.queryList(
        Text.format(
            """
            WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
            INSERT INTO item(label) SELECT i FROM n RETURNING id""",
            rowCount),
        row -> row.getLong(0));
  }
}
