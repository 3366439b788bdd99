package io.syncline.storage.partition;

import static io.syncline.storage.partition.PartitionedReplicas.listHoldReasons;
import static io.syncline.storage.partition.PartitionedReplicas.mergeAndReplay;
import static io.syncline.storage.partition.PartitionedReplicas.queryTexts;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.partition.Partitions;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaRepair;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.salvage.ReplicaSalvage;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups with lost, late, failing, repeated and forked batches. */
class PartitionGroupTest extends PartitionTestBase {
  private static final String INSERT_SQL =
      "INSERT INTO job VALUES ('north', 1, 'new'), ('south', 1, 'new')";

  @Test
  void skipOfLostSiblingReleasesEverySite() {
    Replica author = fleet.addSite();
    Replica south = fleet.addSite("south");
    Batch lost = fleet.pushSql(author, INSERT_SQL).get(1);
    fleet.pushSql(author, "INSERT INTO job VALUES ('east', 2, 'new')");
    fleet.pushSql(author, "INSERT INTO job VALUES ('south', 3, 'new')");
    List<Replica> sites = List.of(headquarters, north, south);
    sites.forEach(
        site ->
            mergeAndReplay(
                site,
                fleet.listBatches(site).stream().filter(batch -> !batch.equals(lost)).toList()));
    assertThat(listHoldReasons(headquarters)).containsExactly("missing_sibling", "predecessor");
    assertThat(listHoldReasons(north)).isEmpty();
    assertThat(listHoldReasons(south)).containsExactly("predecessor");

    Set<Hash> hashes =
        headquarters.getQuarantine().listHashesToSkip(author.getSiteId(), lost.hash());
    for (Replica site : sites) {
      hashes.forEach(hash -> site.skipPredecessor(author.getSiteId(), hash));
      mergeAndReplay(site, List.of());
    }

    assertThat(listJobs(headquarters)).containsExactly("east 2 new", "north 1 new", "south 3 new");
    assertThat(listJobs(south)).containsExactly("south 3 new");
  }

  @Test
  void listsLostSiblingAtTheEndOfTheChain() {
    mergeAndReplay(headquarters, fleet.pushSql(fleet.addSite(), INSERT_SQL).subList(0, 1));

    headquarters
        .getQuarantine()
        .listMissingPredecessors()
        .forEach(missing -> headquarters.skipPredecessor(missing.siteId(), missing.hash()));
    mergeAndReplay(headquarters, List.of());

    assertThat(listJobs(headquarters)).containsExactly("north 1 new");
  }

  @Test
  void distinguishesForgottenSiblingFromThatOfAClone() {
    Replica author = fleet.addSite();
    Replica clone = fleet.cloneSite(author);
    List<Batch> cloneGroup = fleet.pushSql(clone, INSERT_SQL.replace('1', '2'));
    List<Batch> batches = new ArrayList<>(fleet.pushSql(author, INSERT_SQL));
    for (int index = 0; index < 70; index++) {
      batches.addAll(fleet.pushSql(author, "INSERT INTO part VALUES ('" + index + "')"));
    }
    mergeAndReplay(headquarters, batches);

    mergeAndReplay(headquarters, cloneGroup.subList(0, 1));
    assertThat(listJobs(headquarters)).containsExactly("north 1 new", "south 1 new");
    mergeAndReplay(headquarters, cloneGroup.subList(1, 2));
    mergeAndReplay(headquarters, fleet.pushSql(author, "UPDATE job SET state = 'done'"));
    mergeAndReplay(headquarters, batches.subList(0, 1));

    assertThat(listHoldReasons(headquarters)).isEmpty();
    assertThat(listJobs(headquarters))
        .containsExactly("north 1 done", "north 2 new", "south 1 done", "south 2 new");
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 70})
  void batchOfCloneAwaitsItsEarlierBatchAcrossAnotherPartition(int batchCount) {
    Replica author = fleet.addSite();
    fleet.pushSql(author, INSERT_SQL);
    Replica clone = fleet.cloneSite(author);
    List<Batch> first = fleet.pushSql(clone, "INSERT INTO job VALUES ('north', 2, 'new')");
    fleet.pushSql(clone, "INSERT INTO job VALUES ('south', 2, 'new')");
    for (int index = batchCount; index > 0; index--) {
      fleet.pushSql(author, "UPDATE job SET state = " + index + " WHERE region = 'north'");
    }
    fleet.pushSql(clone, "INSERT INTO job VALUES ('north', 3, 'new')");

    mergeAndReplay(
        north, fleet.listBatches(north).stream().filter(batch -> !first.contains(batch)).toList());
    assertThat(listJobs(north)).containsExactly("north 1 1");
    mergeAndReplay(north, first);

    assertThat(listJobs(north)).containsExactly("north 1 1", "north 2 new", "north 3 new");
  }

  @Test
  void batchOfRestoredSiteAwaitsOnlyTheSubscribedPartOfItsFork() {
    Replica author = fleet.addSite();
    Replica restored = fleet.cloneSite(author);
    List<Batch> regained = fleet.pushSql(author, INSERT_SQL);
    mergeAndReplay(restored, regained);

    mergeAndReplay(north, fleet.pushSql(restored, "INSERT INTO job VALUES ('north', 2, 'new')"));
    assertThat(listJobs(north)).isEmpty();
    mergeAndReplay(north, regained.subList(0, 1));

    assertThat(listJobs(north)).containsExactly("north 1 new", "north 2 new");
  }

  /**
   * The horizon is between the two transactions, so only one batch of their group needs row clocks.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {"", "; INSERT INTO job VALUES ('north', 2, 'new'); DELETE FROM job WHERE id = 2"})
  void restoresCollectedClocksForOneBatchOfAGroup(String laterSql) {
    Replica author = fleet.addSite("north");
    fleet.pushSql(headquarters, INSERT_SQL);
    fleet.syncAll();
    fleet.commitSql(author, "UPDATE job SET state = 'late'");
    fleet.pushSql(headquarters, "UPDATE job SET state = 'done'");
    mergeAndReplay(north, fleet.listBatches(north));
    fleet.advanceTime(Duration.ofSeconds(1));
    new Collector(north.getDatabase(), north.getSchema(), north.getOutbox(), fleet)
        .advanceIfDue(fleet.getEpochMillis(), 0, true);
    north.compactRowClocks();
    List<Batch> group = fleet.pushSql(author, "INSERT INTO part VALUES ('valve')" + laterSql);
    group.forEach(batch -> mergeAndReplay(north, List.of(batch)));
    assertThat(queryTexts(north, "SELECT * FROM part")).isEmpty();

    HistoryRestoration restoration =
        new HistoryRestoration(north.getDatabase(), north.getSchema(), north.getOutbox());
    assertThat(restoration.isNeeded()).isTrue();
    byte[] reply;
    do {
      reply =
          HistoryQuery.answerQuery(
              restoration.createQuery(),
              headquarters.getDatabase(),
              headquarters.getSchema(),
              headquarters.getOutbox());
    } while (restoration.acceptReply(reply) == HistoryRestoration.Outcome.INCOMPLETE);
    mergeAndReplay(north, List.of());

    assertThat(queryTexts(north, "SELECT * FROM part")).containsExactly("valve");
    assertThat(listJobs(north)).containsExactly("north 1 done");
  }

  @Test
  void holdsEveryBatchOfAGroupThatFailsToApply() {
    Replica depot = fleet.addSite();
    depot.getDatabase().executeScript("ALTER TABLE job ADD extra");
    mergeAndReplay(depot, fleet.pushSql(headquarters, INSERT_SQL));
    assertThat(listHoldReasons(depot)).contains("apply_error");

    new ReplicaRepair(depot).repairReplica(null);

    assertThat(listJobs(depot)).containsExactly("north 1 new", "south 1 new");
  }

  @Test
  void salvageSendsEditsOfAPartitionThatTheSiteHasLeft() {
    Replica previous = fleet.addSite("north", "south");
    fleet.pushSql(headquarters, INSERT_SQL);
    fleet.syncAll();
    fleet.commitSql(previous, INSERT_SQL.replace('1', '2'));
    previous.sealEdits();
    fleet.commitSql(
        previous, "INSERT INTO job VALUES ('south', 3, 'new'); UPDATE job SET state = 'done'");

    Replica replacement = salvageSite(previous, north);
    fleet.syncAll();

    assertThat(listJobs(replacement))
        .containsExactly("north 1 done", "north 2 done")
        .isEqualTo(listJobs(north));
    assertThat(listJobs(headquarters))
        .containsExactly(
            "north 1 done", "north 2 done", "south 1 done", "south 2 done", "south 3 done");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void salvageRecoversGroupWithACorruptBatch(int sequence) {
    Replica previous = fleet.addSite();
    fleet.commitSql(
        previous,
        INSERT_SQL
            + "; INSERT INTO part VALUES ('valve'); INSERT INTO job VALUES ('north', 2, 'new')");
    previous.sealEdits();
    fleet.commitSql(previous, INSERT_SQL.replace('1', '3'));
    previous.sealEdits();
    previous
        .getDatabase()
        .execute(
            "UPDATE _syncline_body SET bytes = zeroblob(length(bytes)) WHERE body_id = (SELECT body_id FROM _syncline_sealed WHERE sequence = ?)",
            sequence);
    previous
        .getDatabase()
        .execute("UPDATE _syncline_sealed SET hash = zeroblob(16) WHERE sequence = ?", sequence);

    salvageSite(previous, headquarters);
    fleet.syncAll();

    assertThat(fleet.getReplicas()).flatMap(PartitionedReplicas::listHoldReasons).isEmpty();
    assertThat(queryTexts(north, "SELECT * FROM part")).containsExactly("valve");
    assertThat(listJobs(headquarters))
        .containsExactly("north 1 new", "north 2 new", "north 3 new", "south 1 new", "south 3 new");
  }

  @Test
  void listsLostWriteOfEachPartitionOfAGroup() {
    Replica author = fleet.addSite("north", "south");
    fleet.pushSql(headquarters, INSERT_SQL + ";" + INSERT_SQL.replace('1', '2'));
    fleet.syncAll();
    fleet.pushSql(
        author,
        "UPDATE job SET state = 'lost' WHERE id = 1; UPDATE job SET state = 'lost' WHERE id = 2");
    fleet.pushSql(headquarters, "UPDATE job SET state = 'done'");

    fleet.syncAll();

    assertThat(queryTexts(author, "SELECT count(*) FROM syncline_conflicts")).containsExactly("4");
  }

  @Tag("full")
  @Test
  void appliesTransactionOverTheGreatestNumberOfPartitions() {
    Replica depot = fleet.addSite();
    int addedCount = Partitions.MAX_PARTITION_COUNT - PartitionedReplicas.REGIONS.size();
    new PartitionStore(headquarters.getDatabase())
        .addNames(IntStream.range(0, addedCount).mapToObj(Integer::toString).toList());
    fleet.pushSql(headquarters, "INSERT INTO job SELECT name, 1, 'new' FROM syncline_subscription");

    List<Batch> group = fleet.pushSql(headquarters, "UPDATE job SET state = 'done'");
    fleet.syncAll();

    assertThat(group)
        .map(batch -> batch.header().encode().length)
        .hasSize(Partitions.MAX_PARTITION_COUNT)
        .allMatch(byteCount -> byteCount < 6 * Partitions.MAX_PARTITION_COUNT);
    assertThat(listJobs(depot)).isEqualTo(listJobs(headquarters));
    assertThat(listJobs(north)).containsExactly("north 1 done");
  }

  /** Replaces {@code previous} with a snapshot of {@code source}, and so with its subscription. */
  private Replica salvageSite(Replica previous, Replica source) {
    Path file = fleet.createFile();
    source.writeSnapshot(file);
    Path previousFile = previous.getDatabase().getFile();
    fleet.getReplicas().remove(previous);
    previous.close();
    try (Replica target = Replica.createFromSnapshot(file, previous.getSiteId(), fleet)) {
      ReplicaSalvage.copyIntoSnapshot(
          previousFile, target, file.resolveSibling(""), hash -> Optional.empty());
    }
    return fleet.addReplica(Replica.open(file, fleet));
  }
}
