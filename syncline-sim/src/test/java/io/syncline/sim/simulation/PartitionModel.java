package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Generates transactions across regions, and checks sites against their serial execution. */
final class PartitionModel {
  private static final String SHARED = "";
  private static final int KEY_COUNT = 4;

  /** A batch with a random value of this size is pushed in fragments. */
  private static final int LARGE_VALUE_BYTES = 20_000;

  private final RandomGenerator random;
  private final Map<RowId, List<String>> expectedRows = new HashMap<>();
  private final List<Transaction> transactions = new ArrayList<>();

  private record RowId(String table, String region, int id) {
    String formatCondition() {
      return region.equals(SHARED)
          ? "id = " + id
          : Text.format("region = '%s' AND id = %d", region, id);
    }
  }

  /** It inserts a marker with its index in each of {@code regions}. */
  private record Transaction(String author, Set<String> regions) {}

  PartitionModel(RandomGenerator random) {
    this.random = random;
  }

  void commitTransaction(SimulatedSite site, boolean writesAllRegions) {
    Database database = site.getDatabase();
    Transaction transaction = new Transaction(site.getName(), new TreeSet<>());
    database.runInTransaction(
        () -> {
          List<String> regions = listRegions(database);
          transaction.regions.addAll(
              writesAllRegions ? regions.subList(1, regions.size()) : List.of());
          boolean isLarge = random.nextInt(8) == 0;
          for (int count = random.nextInt(1, 4); count > 0; count--) {
            writeRow(database, regions, isLarge, transaction);
          }
          for (String region : transaction.regions) {
            database.execute(
                region.equals(SHARED)
                    ? "INSERT INTO shared_marker VALUES (?)"
                    : "INSERT INTO marker VALUES ('" + region + "', ?)",
                transactions.size());
          }
        });
    transactions.add(transaction);
  }

  /** Checks the invariants that hold after every commit. */
  void checkSafety(SimulatedSite site) {
    Database database = site.getDatabase();
    List<String> heldRegions = listRegions(database);
    assertThat(
            database.queryList(
                "SELECT region FROM job UNION SELECT region FROM note UNION SELECT region FROM marker",
                row -> row.getString(0)))
        .as("confidentiality at %s", site)
        .isSubsetOf(heldRegions);
    Set<String> markers =
        Set.copyOf(
            database.queryList(
                "SELECT region || id FROM marker UNION ALL SELECT id FROM shared_marker",
                row -> row.getString(0)));
    Map<String, Set<String>> incompleteRegionsByAuthor = new HashMap<>();
    for (int index = 0; index < transactions.size(); index++) {
      String suffix = String.valueOf(index);
      Transaction transaction = transactions.get(index);
      List<String> regions = transaction.regions.stream().filter(heldRegions::contains).toList();
      List<String> shownRegions =
          regions.stream().filter(region -> markers.contains(region + suffix)).toList();
      Set<String> incompleteRegions =
          incompleteRegionsByAuthor.computeIfAbsent(transaction.author, author -> new HashSet<>());
      if (transaction.author.equals(site.getName())) {
        assertThat(shownRegions)
            .as("no loss of own transaction %d at %s", index, site)
            .isEqualTo(regions);
      } else if (shownRegions.isEmpty()) {
        incompleteRegions.addAll(regions);
      } else {
        assertThat(shownRegions)
            .as("atomicity of transaction %d at %s", index, site)
            .isEqualTo(regions);
        assertThat(incompleteRegions)
            .as("order of transaction %d at %s", index, site)
            .doesNotContain(SHARED)
            .doesNotContainAnyElementsOf(regions);
      }
    }
  }

  void checkConvergence(SimulatedSite site) {
    Database database = site.getDatabase();
    List<String> regions = listRegions(database);
    assertThat(
            database.queryLong(
                "SELECT count(*) + (SELECT count(*) FROM shared_marker) FROM marker"))
        .as("no loss at %s", site)
        .isEqualTo(
            transactions.stream()
                .flatMap(transaction -> transaction.regions.stream())
                .filter(regions::contains)
                .count());
    Map<RowId, List<String>> expected = new HashMap<>(expectedRows);
    expected.keySet().removeIf(row -> !regions.contains(row.region));
    assertThat(readRows(database)).as("identity and convergence at %s", site).isEqualTo(expected);
  }

  private void writeRow(
      Database database, List<String> regions, boolean isLarge, Transaction transaction) {
    String region = regions.get(random.nextInt(regions.size()));
    RowId row =
        new RowId(
            region.equals(SHARED) ? "part" : random.nextBoolean() ? "job" : "note",
            region,
            random.nextInt(1, KEY_COUNT + 1));
    RowId movedRow = new RowId(row.table, regions.get(random.nextInt(1, regions.size())), row.id);
    Map<RowId, List<String>> rows = readRows(database);
    List<String> values = rows.get(row);
    byte[] randomBytes = new byte[isLarge ? LARGE_VALUE_BYTES : 6];
    random.nextBytes(randomBytes);
    String value = region + HexFormat.of().formatHex(randomBytes);
    int choice = random.nextInt(10);
    transaction.regions.add(region);
    if (values == null) {
      database.execute(
          region.equals(SHARED)
              ? "INSERT INTO part VALUES (?1, ?2, ?2)"
              : Text.format(
                  "INSERT INTO %s(region, id, a, b) VALUES ('%s', ?1, ?2, ?2)", row.table, region),
          row.id,
          value);
      expectedRows.put(row, List.of(value, value));
    } else if (choice < 2) {
      database.execute(Text.format("DELETE FROM %s WHERE %s", row.table, row.formatCondition()));
      expectedRows.remove(row);
    } else if (choice < 6 && !region.equals(SHARED) && !rows.containsKey(movedRow)) {
      database.execute(
          Text.format(
              "UPDATE %s SET region = ?2, a = replace(a, ?1, ?2), b = replace(b, ?1, ?2) WHERE %s",
              row.table, row.formatCondition()),
          region,
          movedRow.region);
      expectedRows.remove(row);
      expectedRows.put(
          movedRow, values.stream().map(moved -> moved.replace(region, movedRow.region)).toList());
      transaction.regions.add(movedRow.region);
    } else {
      boolean isFirstColumn = random.nextBoolean();
      database.execute(
          Text.format(
              "UPDATE %s SET %s = ? WHERE %s",
              row.table, isFirstColumn ? "a" : "b", row.formatCondition()),
          value);
      expectedRows.computeIfPresent(
          row,
          (key, old) -> isFirstColumn ? List.of(value, old.get(1)) : List.of(old.get(0), value));
    }
  }

  /** Returns {@link #SHARED} first. */
  private static List<String> listRegions(Database database) {
    return database.queryList(
        "SELECT '' UNION SELECT name FROM syncline_subscription ORDER BY 1",
        row -> row.getString(0));
  }

  private static Map<RowId, List<String>> readRows(Database database) {
    Map<RowId, List<String>> rows = new HashMap<>();
    database.forEachRow(
        "SELECT 'job', region, id, a, b FROM job UNION ALL SELECT 'note', region, id, a, b FROM note UNION ALL SELECT 'part', '', id, a, b FROM part",
        row ->
            rows.put(
                new RowId(row.getString(0), row.getString(1), row.getInt(2)),
                List.of(row.getString(3), row.getString(4))));
    return rows;
  }
}
