package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Delivers generated late edits for {@linkplain FileGenerator generated files} in a random order.
 * Every site must then show plain SQLite's result for the merged edits, no published key may have
 * changed its row, and a late value must be listed if and only if that result does not depend on
 * it. Set {@code -Dsyncline.fuzz.seedCount} for a long run.
 */
@Tag("full")
class GeneratedCorrectionTest {
  private static final long SEED_COUNT = Long.getLong("syncline.fuzz.seedCount", 24);
  private static final long FIRST_SEED = Long.getLong("syncline.fuzz.firstSeed", 0);
  private static final List<String> TABLES = List.of("customer", "job", "line", "purchase", "item");
  private static final int MIN_FAILING_KEY = 900;
  private static final List<String> EDIT_TEMPLATES =
      List.of(
          "UPDATE job SET worker = {text} WHERE id = {job}",
          "UPDATE job SET state = {text} WHERE id = {job}",
          "UPDATE job SET worker = {text}, state = {text} WHERE worker = {text}",
          "UPDATE job SET customer_id = nullif({customer}, 20) WHERE id = {job}",
          "UPDATE job SET parent_id = nullif({job}, 6) WHERE id = {job}",
          "REPLACE INTO job VALUES ({job}, {customer}, {text}, {text}, NULL)",
          "DELETE FROM job WHERE id = {row}; INSERT INTO job VALUES ({row}, {customer}, {text}, {text}, {job})",
          "DELETE FROM job WHERE id = {job}",
          "UPDATE customer SET name = {text} WHERE id = {customer}",
          "REPLACE INTO customer SELECT id, {text}, 'c' || id FROM (SELECT {customer} AS id)",
          "DELETE FROM customer WHERE id = {customer}",
          "UPDATE line SET amount = {amount} WHERE id = {job}",
          "UPDATE line SET job_id = {job} WHERE id = {job}",
          "REPLACE INTO line VALUES ({job}, {job}, {amount})",
          "DELETE FROM line WHERE job_id = {job}");
  private static final Map<String, List<String>> VALUES_BY_PLACEHOLDER =
      Map.of(
          "text", List.of("'a'", "'A'", "'b'", "'c'", "NULL"),
          "job", List.of("1", "2", "3", "4", "5", "6"),
          "customer", List.of("1", "2", "10", "20", "21"),
          "amount", List.of("100", "200", "300", "NULL"));

  /** When headquarters gets the late edits. */
  private enum Arrival {
    AT_ONCE,
    IN_STEPS,
    DURING_PUBLICATION,
    WITH_RESTORES
  }

  private record LateValue(String table, Value key, String column, Value value) {}

  private final StringBuilder description = new StringBuilder();
  private final Map<String, String> identitiesByKey = new HashMap<>();
  private final Map<String, String> keysByIdentity = new HashMap<>();
  private SplittableRandom random;
  private FileGenerator generator;
  private CorrectionFleet fleet;

  static Stream<Arguments> listSeeds() {
    return CorrectionFleet.combineWithWaitModes(
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT));
  }

  @ParameterizedTest(name = "seed={0}, awaitsCorrections={1}")
  @MethodSource("listSeeds")
  void resultAndListEqualPlainSqlite(
      long seed, boolean awaitsCorrections, @TempDir Path directory) {
    random = new SplittableRandom(seed);
    generator = new FileGenerator(random);
    Arrival arrival = Arrival.values()[(int) (seed % Arrival.values().length)];
    boolean isLegacy = random.nextBoolean();
    description.append(
        Text.format(
            "seed=%d %s isLegacy=%s\n%s",
            seed, arrival, isLegacy, String.join("--\n", generator.getFiles())));
    try (CorrectionFleet openFleet =
        new CorrectionFleet(
            directory, 4, WriterMode.SQL, FileGenerator.SCHEMA + FileGenerator.ROWS)) {
      fleet = openFleet;
      fleet.setAwaitsCorrections(awaitsCorrections);
      fleet.setLegacyRecipes(isLegacy);
      Set<LateValue> initialValues = readValues(fleet.getHeadquarters().getDatabase());
      List<List<Batch>> batchesByAuthor = makeLateEdits();
      Replica observer = fleet.getReplicas().get(3);
      fleet.pullBatches(observer, batch -> true);
      Set<LateValue> mergedValues = readValues(observer.getDatabase());

      deliverEdits(batchesByAuthor, arrival);

      Set<LateValue> acceptedValues = filterValues(mergedValues, value -> !isFailing(value));
      assertResult(computePlainResult(acceptedValues));
      Set<LateValue> listedValues = readListedValues();
      assertThat(listedValues)
          .as("%s", description)
          .containsAll(filterValues(mergedValues, value -> isFailing(value) && isWritten(value)));
      if (arrival != Arrival.DURING_PUBLICATION) { // Some of its edits precede a later file.
        for (LateValue value : acceptedValues) {
          if (isWritten(value) && !initialValues.contains(value)) {
            assertListing(value, acceptedValues, listedValues, arrival);
          }
        }
      }
    }
  }

  /** Returns the batches of the sites 2 and 3, which do not see each other's edits. */
  private List<List<Batch>> makeLateEdits() {
    List<Replica> authors = fleet.getReplicas().subList(1, 3);
    for (int index = 0, count = random.nextInt(2, 12); index < count; index++) {
      String sql = fillTemplate(EDIT_TEMPLATES.get(random.nextInt(EDIT_TEMPLATES.size())));
      if (!generator.getFailingItemValues().isEmpty()) {
        sql +=
            "; INSERT INTO purchase VALUES ({key}, 'b{key}'); INSERT INTO item VALUES ({key}, {key}, 'i{key}')"
                .replace("{key}", "" + (100 + index));
        if (random.nextInt(3) == 0) {
          sql +=
              ("; INSERT INTO item VALUES ({key}, " + generator.getFailingItemValues() + ")")
                  .replace("{key}", "" + (MIN_FAILING_KEY + index));
        }
      }
      Replica author = authors.get(random.nextInt(authors.size()));
      description.append("site ").append(author.getSiteId()).append(": ").append(sql).append('\n');
      fleet.editRows(author, sql);
    }
    authors.forEach(fleet::pushBatches);
    return authors.stream()
        .<List<Batch>>map(
            site -> new ArrayList<>(site.getSealedBatches().listBatches(0, Integer.MAX_VALUE)))
        .toList();
  }

  private String fillTemplate(String template) {
    String sql = template.replace("{row}", "" + random.nextInt(1, 5));
    for (int start = sql.indexOf('{'); start >= 0; start = sql.indexOf('{')) {
      int end = sql.indexOf('}');
      List<String> values = VALUES_BY_PLACEHOLDER.get(sql.substring(start + 1, end));
      sql =
          sql.substring(0, start)
              + values.get(random.nextInt(values.size()))
              + sql.substring(end + 1);
    }
    return sql;
  }

  private void deliverEdits(List<List<Batch>> batchesByAuthor, Arrival arrival) {
    List<String> files = generator.getFiles();
    for (int index = 0; index < files.size(); index++) {
      boolean deliversEdits = arrival == Arrival.DURING_PUBLICATION && index == files.size() - 1;
      String plan =
          fleet.publishMigration(
              files.get(index),
              () -> {
                if (deliversEdits) {
                  deliverBatches(batchesByAuthor);
                }
              });
      assertThat(plan).as("%s", description).doesNotContain("not corrected");
    }
    List<Path> backups = new ArrayList<>(List.of(fleet.backUpHeadquarters()));
    assertStableKeys();
    while (arrival != Arrival.AT_ONCE
        && batchesByAuthor.stream().anyMatch(list -> !list.isEmpty())) {
      if (arrival == Arrival.WITH_RESTORES && random.nextInt(3) == 0) {
        int index = random.nextInt(backups.size());
        description.append("restore ").append(index).append('\n');
        fleet.restoreHeadquarters(backups.get(index));
      }
      deliverBatches(batchesByAuthor);
      fleet.correctLateEdits(() -> {});
      fleet.pushBatches(fleet.getHeadquarters());
      backups.add(fleet.backUpHeadquarters());
      assertStableKeys();
    }
    fleet.syncAll();
    assertStableKeys();
  }

  /** Delivers the next batches of one author, and all that headquarters has had. */
  private void deliverBatches(List<List<Batch>> batchesByAuthor) {
    List<Batch> batches = batchesByAuthor.get(random.nextInt(batchesByAuthor.size()));
    List<Batch> next = batches.subList(0, Math.min(batches.size(), random.nextInt(1, 4)));
    next.forEach(batch -> description.append(batch.header().siteId()).append(' '));
    description.append("delivered\n");
    next.clear();
    Set<Hash> pendingHashes =
        batchesByAuthor.stream().flatMap(List::stream).map(Batch::hash).collect(Collectors.toSet());
    fleet.pullBatches(fleet.getHeadquarters(), batch -> !pendingHashes.contains(batch.hash()));
  }

  private void assertStableKeys() {
    for (String query : generator.getKeyQueries()) {
      for (String row : CorrectionFleet.queryRows(fleet.getHeadquarters().getDatabase(), query)) {
        String key = query + ": " + row.substring(0, row.indexOf('|'));
        String identity = query + ": " + row.substring(row.indexOf('|') + 1);
        assertThat(identitiesByKey.computeIfAbsent(key, unused -> identity))
            .as("the row of %s in %s", key, description)
            .isEqualTo(identity);
        assertThat(keysByIdentity.computeIfAbsent(identity, unused -> key))
            .as("the key of %s in %s", identity, description)
            .isEqualTo(key);
      }
    }
  }

  private void assertResult(List<String> expectedRows) {
    assertThat(new LateEditQueue(fleet.getHeadquarters().getDatabase()).listClosings(0))
        .as("%s", description)
        .isEmpty();
    for (Replica site : fleet.getReplicas()) {
      assertThat(readResult(site.getDatabase()))
          .as("siteId=%d in %s", site.getSiteId(), description)
          .containsExactlyInAnyOrderElementsOf(expectedRows);
      assertThat(
              site.getDatabase()
                  .queryLong(
                      "SELECT uncorrected_edit_count + quarantined_edit_count FROM syncline_status"))
          .as("%s", description)
          .isZero();
    }
  }

  /**
   * A value must be listed if no replacement changes the result. It must not be if every
   * replacement removes a value from the result, unless an earlier run can have discarded it.
   */
  private void assertListing(
      LateValue value, Set<LateValue> values, Set<LateValue> listedValues, Arrival arrival) {
    List<String> result = computePlainResult(values);
    List<String> resultValues = result.stream().filter(row -> !row.endsWith("|NULL")).toList();
    List<List<String>> otherResults = new ArrayList<>();
    for (Value replacement : listReplacements(value)) {
      Set<LateValue> otherValues = filterValues(values, other -> !other.equals(value));
      otherValues.add(new LateValue(value.table, value.key, value.column, replacement));
      otherResults.add(computePlainResult(otherValues));
    }
    if (otherResults.stream().allMatch(result::equals)) {
      assertThat(listedValues).as("%s", description).contains(value);
    } else if (arrival == Arrival.AT_ONCE
        && otherResults.stream().noneMatch(other -> other.containsAll(resultValues))) {
      assertThat(listedValues).as("%s", description).doesNotContain(value);
    }
  }

  private static List<Value> listReplacements(LateValue value) {
    Stream<Value> others =
        value.value instanceof Value.IntegerValue
            ? Stream.of(1, 2, 100, 7777).map(Value::ofInteger)
            : Stream.of("a", "b", "other").map(Value::ofText);
    return Stream.concat(Stream.of(Value.NULL), others)
        .filter(other -> !other.toString().equalsIgnoreCase(value.value.toString()))
        .toList();
  }

  /** Returns the rows of the value queries, or one row with the error of a file. */
  private List<String> computePlainResult(Set<LateValue> values) {
    try (Database plain = Database.createInMemory()) {
      plain.executeScript(FileGenerator.SCHEMA);
      for (LateValue value : values) {
        plain.execute("INSERT OR IGNORE INTO " + value.table + "(id) VALUES (?)", value.key);
        plain.execute(
            "UPDATE " + value.table + " SET " + value.column + " = ? WHERE id = ?",
            value.value,
            value.key);
      }
      generator.getFiles().forEach(plain::executeScript);
      return readResult(plain);
    } catch (StorageException e) {
      return List.of(String.valueOf(e.getMessage()));
    }
  }

  private List<String> readResult(Database database) {
    List<String> rows = new ArrayList<>();
    for (String query : generator.getValueQueries()) {
      CorrectionFleet.queryRows(database, query).forEach(row -> rows.add(query + ": " + row));
    }
    return rows;
  }

  private static Set<LateValue> readValues(Database database) {
    Set<LateValue> values = new HashSet<>();
    for (String table : TABLES) {
      for (String column :
          database.queryList(
              "SELECT name FROM pragma_table_info(?) WHERE NOT pk",
              row -> row.getString(0),
              table)) {
        database.forEachRow(
            "SELECT id, " + column + " FROM " + table,
            row -> values.add(new LateValue(table, row.getValue(0), column, row.getValue(1))));
      }
    }
    return values;
  }

  private Set<LateValue> readListedValues() {
    Set<LateValue> values = new HashSet<>();
    fleet
        .getHeadquarters()
        .getQuarantine()
        .forEachDroppedValue(
            0,
            Integer.MAX_VALUE,
            entry ->
                entry
                    .edit()
                    .values()
                    .forEach(
                        (column, value) ->
                            values.add(
                                new LateValue(
                                    entry.edit().table(),
                                    entry.edit().key().get(0),
                                    column,
                                    value))));
    return values;
  }

  private static boolean isFailing(LateValue value) {
    return value.table.equals("item")
        && ((Value.IntegerValue) value.key).value() >= MIN_FAILING_KEY;
  }

  /** A customer's code labels its values, and the lists omit the NULLs of an INSERT. */
  private static boolean isWritten(LateValue value) {
    return !value.value.equals(Value.NULL) && !value.column.equals("code");
  }

  private static Set<LateValue> filterValues(Set<LateValue> values, Predicate<LateValue> filter) {
    return values.stream().filter(filter).collect(Collectors.toCollection(HashSet::new));
  }
}
