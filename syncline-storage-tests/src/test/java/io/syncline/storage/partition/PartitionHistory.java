package io.syncline.storage.partition;

import static io.syncline.storage.partition.PartitionedReplicas.REGIONS;
import static io.syncline.storage.partition.PartitionedReplicas.listHoldReasons;
import static io.syncline.storage.partition.PartitionedReplicas.queryTexts;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.partition.Subscription;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * One generated history: transactions over several partitions, moves, seals, a migration, and
 * deliveries that reorder, repeat and omit batches. Each assertion is named after its invariant.
 */
final class PartitionHistory {
  private static final String SHARED = "shared";

  private final PartitionedReplicas fleet;
  private final Random random;
  private final BiFunction<Batch, Subscription, Batch> network;
  private final List<Transaction> transactions = new ArrayList<>();

  /** The result of running all edits in commit order, as the value by "partition id". */
  private final Map<String, Integer> expectedValues = new TreeMap<>();

  /** It inserts one row into the view {@code marker} for each of {@code partitions}. */
  private record Transaction(int id, int authorId, Set<String> partitions) {}

  /** {@code network} returns the batch that a site with a subscription receives. */
  PartitionHistory(
      PartitionedReplicas fleet, long seed, BiFunction<Batch, Subscription, Batch> network) {
    this.fleet = fleet;
    this.network = network;
    random = new Random(seed);
    fleet.publishMigration(
        """
        CREATE TABLE job(id INTEGER, region TEXT, value, PRIMARY KEY(id, region));
        CREATE TABLE part(id INT PRIMARY KEY, value);
        CREATE TABLE job_marker(region TEXT, id INTEGER, PRIMARY KEY(region, id)) WITHOUT ROWID;
        CREATE TABLE part_marker(id INT PRIMARY KEY);
        CREATE VIEW item AS SELECT region, id, value FROM job UNION ALL SELECT 'shared', id, value FROM part;
        CREATE VIEW marker AS SELECT region, id FROM job_marker UNION ALL SELECT 'shared', id FROM part_marker""");
    fleet.addSite();
    fleet.addSite("north");
    fleet.addSite("south");
    fleet.addSite("north", "east");
  }

  void runSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      Replica site = chooseElement(fleet.getReplicas());
      int choice = random.nextInt(20);
      if (step == stepCount / 2) {
        fleet.publishMigration("ALTER TABLE job ADD note");
      } else if (choice < 8) {
        runTransaction(site);
        if (random.nextInt(3) > 0) {
          fleet.pushBatches(site);
        }
      } else if (choice == 8) {
        fleet.migrateSite(site);
      } else {
        List<Batch> batches = new ArrayList<>(fleet.listBatches(site));
        Collections.shuffle(batches, random);
        deliverBatches(site, batches.subList(0, random.nextInt(batches.size() * 2 / 3 + 1)));
      }
      checkSafety(site);
    }
    fleet.getReplicas().forEach(fleet::pushBatches);
    fleet.getReplicas().forEach(this::checkConvergence);
  }

  private void deliverBatches(Replica site, List<Batch> batches) {
    Subscription subscription = PartitionedReplicas.getSubscription(site);
    site.mergeBatches(
        batches.stream().map(batch -> network.apply(batch, subscription)).toList(), Map.of());
    do {
      checkSafety(site);
    } while (site.replayBatches().hasProgress());
  }

  private void runTransaction(Replica site) {
    Transaction transaction =
        new Transaction(transactions.size(), site.getSiteId(), new TreeSet<>());
    fleet.advanceTime(Duration.ofSeconds(1));
    Database database = site.getDatabase();
    database.runInTransaction(
        () -> {
          for (int count = 1 + random.nextInt(3); count > 0; count--) {
            editRow(site, transaction.partitions);
          }
          for (String partition : transaction.partitions) {
            if (partition.equals(SHARED)) {
              database.execute("INSERT INTO part_marker VALUES (?)", transaction.id);
            } else {
              database.execute("INSERT INTO job_marker VALUES (?, ?)", partition, transaction.id);
            }
          }
        });
    transactions.add(transaction);
  }

  private void editRow(Replica site, Set<String> writtenPartitions) {
    Database database = site.getDatabase();
    String partition = chooseElement(listPartitions(site));
    String target = chooseElement(listPartitions(site));
    int id = random.nextInt(3);
    int value = 1 + random.nextInt(1000);
    String table = partition.equals(SHARED) ? "part" : "job";
    String condition =
        " WHERE id = " + id + (partition.equals(SHARED) ? "" : " AND region = '" + partition + "'");
    int storedValue = readValue(site, partition, id);
    writtenPartitions.add(partition);
    if (storedValue == 0) {
      if (partition.equals(SHARED)) {
        database.execute("INSERT INTO part VALUES (?, ?)", id, value);
      } else {
        database.execute(
            "INSERT INTO job(id, region, value) VALUES (?, ?, ?)", id, partition, value);
      }
      expectedValues.put(partition + " " + id, value);
    } else if (random.nextInt(6) == 0) {
      database.execute("DELETE FROM " + table + condition);
      expectedValues.remove(partition + " " + id);
    } else if (!partition.equals(SHARED)
        && !target.equals(SHARED)
        && readValue(site, target, id) == 0) {
      database.execute("UPDATE job SET region = ?" + condition, target);
      expectedValues.remove(partition + " " + id);
      expectedValues.put(target + " " + id, storedValue);
      writtenPartitions.add(target);
    } else {
      // Only a part of a group then needs the new schema version.
      String note =
          partition.equals("north") && site.getSchema().getVersion() > 1 ? ", note = ?1" : "";
      int newValue = value == storedValue ? value + 1 : value;
      database.execute("UPDATE " + table + " SET value = ?1" + note + condition, newValue);
      expectedValues.replace(partition + " " + id, newValue);
    }
  }

  private static int readValue(Replica site, String partition, int id) {
    return (int)
        site.getDatabase()
            .queryLong("SELECT value FROM item WHERE region = ? AND id = ?", partition, id);
  }

  private void checkSafety(Replica site) {
    List<String> partitions = listPartitions(site);
    assertThat(queryTexts(site, "SELECT region FROM item UNION SELECT region FROM marker"))
        .as("confidentiality")
        .isSubsetOf(partitions);
    Set<String> markers = Set.copyOf(queryTexts(site, "SELECT region || ' ' || id FROM marker"));
    Set<Integer> incompleteAuthorIds = new HashSet<>();
    for (Transaction transaction : transactions) {
      List<String> expectedMarkers =
          transaction.partitions.stream()
              .filter(partitions::contains)
              .map(partition -> partition + " " + transaction.id)
              .toList();
      long shownCount = expectedMarkers.stream().filter(markers::contains).count();
      String context = " of " + transaction + " at siteId=" + site.getSiteId();
      if (shownCount > 0) {
        assertThat(shownCount).as("atomicity" + context).isEqualTo(expectedMarkers.size());
        assertThat(incompleteAuthorIds).as("order" + context).doesNotContain(transaction.authorId);
      } else if (!expectedMarkers.isEmpty()) {
        assertThat(transaction.authorId).as("own writes" + context).isNotEqualTo(site.getSiteId());
        incompleteAuthorIds.add(transaction.authorId);
      }
    }
  }

  private void checkConvergence(Replica site) {
    deliverBatches(site, fleet.listBatches(site));
    fleet.migrateSite(site);
    deliverBatches(site, List.of());
    assertThat(listHoldReasons(site)).as("progress of siteId=%d", site.getSiteId()).isEmpty();
    List<String> partitions = listPartitions(site);
    assertThat(queryTexts(site, "SELECT region || ' ' || id || '=' || value FROM item"))
        .as("convergence of siteId=%d", site.getSiteId())
        .isEqualTo(
            expectedValues.entrySet().stream()
                .map(Object::toString)
                .filter(row -> partitions.stream().anyMatch(row::startsWith))
                .toList());
    assertThat(site.getDatabase().queryLong("SELECT count(*) FROM marker"))
        .as("no loss at siteId=%d", site.getSiteId())
        .isEqualTo(
            transactions.stream()
                .flatMap(transaction -> transaction.partitions.stream())
                .filter(partitions::contains)
                .count());
  }

  private static List<String> listPartitions(Replica site) {
    Subscription subscription = PartitionedReplicas.getSubscription(site);
    return Stream.concat(
            Stream.of(SHARED), (subscription.isAll() ? REGIONS : subscription.getNames()).stream())
        .toList();
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
