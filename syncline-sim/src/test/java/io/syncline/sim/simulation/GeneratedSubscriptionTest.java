package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.control.PartitionRecords;
import io.syncline.sync.device.SyncResult;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes subscriptions, pins and the schema in a random order, and checks each round: it removes
 * the unsigned partitions, reaches the pinned version, holds and repeats nothing, and erases no
 * local row, and the tables that local triggers derive stay right.
 */
final class GeneratedSubscriptionTest extends PartitionedFleetTestBase {
  private static final String LOCAL_SQL =
      """
      CREATE TABLE local_draft(region TEXT, id INTEGER, PRIMARY KEY(region, id));
      CREATE TABLE local_copy(region TEXT, id INTEGER, PRIMARY KEY(region, id));
      CREATE TABLE local_key(search_id INTEGER PRIMARY KEY, region TEXT, id INTEGER, UNIQUE(region, id));
      CREATE VIRTUAL TABLE local_search USING fts5(region, content='local_key', content_rowid='search_id');
      CREATE TABLE local_total(amount REAL, change_count INTEGER);
      INSERT INTO local_total VALUES (0, 0);
      CREATE TABLE local_note(region TEXT, id INTEGER, body TEXT, PRIMARY KEY(region, id));
      CREATE TRIGGER local_insert AFTER INSERT ON marker BEGIN
        INSERT INTO local_copy VALUES (new.region, new.id);
        INSERT INTO local_key(region, id) VALUES (new.region, new.id);
        INSERT INTO local_search(rowid, region) SELECT search_id, region FROM local_key WHERE region = new.region AND id = new.id;
        UPDATE local_total SET amount = amount + 0.1, change_count = change_count + 1;
        INSERT OR REPLACE INTO local_note VALUES (new.region, new.id, '');
      END;
      CREATE TRIGGER local_delete AFTER DELETE ON marker BEGIN
        DELETE FROM local_draft WHERE region = old.region AND id = old.id;
        DELETE FROM local_copy WHERE region = old.region AND id = old.id;
        INSERT INTO local_search(local_search, rowid, region)
          SELECT 'delete', search_id, region FROM local_key WHERE region = old.region AND id = old.id;
        DELETE FROM local_key WHERE region = old.region AND id = old.id;
        UPDATE local_total SET amount = amount - 0.1, change_count = change_count + 1;
        DELETE FROM local_note WHERE region = old.region AND id = old.id;
      END""";

  private int latestVersion = 1;

  private static final class Laptop {
    final SimulatedSite site;
    Subscription signed;
    long draftCount;

    Laptop(SimulatedSite site) {
      this.site = site;
      signed = site.getReplica().getSubscription();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = 1)
  void holdsInvariants(long seed) {
    runHistory(seed, 40);
  }

  @Tag("full")
  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4})
  void holdsInvariantsInLongHistories(long seed) {
    runHistory(seed, 150);
  }

  private void runHistory(long seed, int stepCount) {
    RandomGenerator random = new SplittableRandom(seed);
    PartitionModel model = new PartitionModel(random);
    SimulatedSite headquarters = createHeadquarters("");
    List<Laptop> laptops =
        List.of(
            new Laptop(addSubscribedDevice("laptop1", NORTH, SOUTH)),
            new Laptop(addSubscribedDevice("laptop2")));
    for (Laptop laptop : laptops) {
      laptop.site.getDatabase().executeScript(LOCAL_SQL);
      laptop.site.getReplica().getSchema().setPin(1);
    }
    addMigration();
    for (int stepIndex = 0; stepIndex < stepCount; stepIndex++) {
      Laptop laptop = laptops.get(random.nextInt(laptops.size()));
      int choice = random.nextInt(20);
      if (choice < 4) {
        model.commitTransaction(headquarters, random.nextBoolean());
      } else if (choice < 8) {
        if (!queryStrings(laptop.site, "SELECT name FROM syncline_subscription").isEmpty()) {
          model.commitTransaction(laptop.site, random.nextBoolean());
        }
      } else if (choice < 11) {
        String[] regions =
            random
                .ints(random.nextInt(4), 0, REGIONS.size())
                .mapToObj(REGIONS::get)
                .toArray(String[]::new);
        subscribeDevice(laptop.site, regions);
        laptop.signed = PartitionRecords.decodeSubscription(List.of(regions));
      } else if (choice == 11) {
        addMigration();
      } else if (choice < 14) {
        int version = laptop.site.getReplica().getSchema().getVersion();
        laptop.site.getReplica().getSchema().setPin(random.nextInt(version, latestVersion + 1));
      } else {
        checkRound(laptop);
        model.checkSafety(laptop.site);
      }
      fleet.getScheduler().runFor(2_000);
    }
    laptops.forEach(laptop -> laptop.site.getReplica().getSchema().clearPin());
    settleFleet();
    fleet.getSites().forEach(model::checkConvergence);
  }

  /** It has rows in each region, and no late edit needs its correction. */
  private void addMigration() {
    publishMigration(
        Text.format(
            """
            CREATE TABLE zone%1$d(region TEXT NOT NULL PRIMARY KEY);
            INSERT INTO zone%1$d VALUES ('northland'), ('southland'), ('eastland');""",
            ++latestVersion));
  }

  private void checkRound(Laptop laptop) {
    SimulatedSite site = laptop.site;
    laptop.draftCount +=
        site.getDatabase()
            .execute("INSERT OR IGNORE INTO local_draft SELECT region, id FROM marker");
    site.getDatabase().execute("UPDATE local_note SET body = 'edited'");
    Subscription previous = site.getReplica().getSubscription();
    int pin = site.getReplica().getSchema().getPin().orElseThrow();
    long unsentCount = site.getReplica().getStatus().pendingEditCount();

    SyncResult result = syncDevice(site);

    Subscription expected =
        pin == latestVersion ? laptop.signed : previous.intersectWith(laptop.signed);
    assertThat(site.getReplica().getSubscription()).isEqualTo(expected);
    assertThat(result.pullProblem() == null)
        .as("%s", result)
        .isEqualTo(expected.equals(laptop.signed));
    assertThat(result.pushedEditCount()).as("the pushed edits").isEqualTo(unsentCount);
    assertThat(site.getReplica().getSchema().getVersion()).isEqualTo(pin);
    assertThat(queryStrings(site, "SELECT reason FROM syncline_quarantine")).isEmpty();
    assertThat(site.getDatabase().queryLong("SELECT count(*) FROM local_draft"))
        .isEqualTo(laptop.draftCount);
    assertThat(queryStrings(site, "SELECT region || id FROM local_copy ORDER BY 1"))
        .isEqualTo(queryStrings(site, "SELECT region || id FROM marker ORDER BY 1"));
    assertThat(
            queryStrings(
                site,
                "SELECT k.region || id FROM local_search('northland OR southland OR eastland') AS s JOIN local_key AS k ON search_id = s.rowid ORDER BY 1"))
        .isEqualTo(queryStrings(site, "SELECT region || id FROM marker ORDER BY 1"));
    site.getDatabase()
        .executeScript(
            "INSERT INTO local_search(local_search, rank) VALUES ('integrity-check', 1)");
    assertThat(site.getDatabase().queryLong("SELECT round(10 * amount) FROM local_total"))
        .isEqualTo(site.getDatabase().queryLong("SELECT count(*) FROM marker"));
    assertThat(
            queryStrings(
                site, "SELECT region || id FROM local_note WHERE body = 'edited' ORDER BY 1"))
        .as("the notes of the markers that the laptop had before an earlier round")
        .isEqualTo(
            queryStrings(
                site,
                "SELECT region || id FROM marker JOIN local_draft USING (region, id) ORDER BY 1"));
  }
}
