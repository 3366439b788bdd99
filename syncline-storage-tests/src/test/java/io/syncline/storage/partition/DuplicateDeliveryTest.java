package io.syncline.storage.partition;

import static io.syncline.storage.partition.PartitionedReplicas.listHoldReasons;
import static io.syncline.storage.partition.PartitionedReplicas.mergeAndReplay;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.storage.ExpectedFailure;
import io.syncline.storage.Replica;
import io.syncline.storage.row.SnapshotFilter;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Generates chains that are longer than a replica remembers. A duplicate changes nothing, and no
 * batch is taken for a duplicate unless it is applied.
 */
class DuplicateDeliveryTest extends PartitionTestBase {
  private static final int TRANSACTION_COUNT = 90;

  private int jobCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void oldDuplicateIsNotAppliedListedOrAwaited(long seed) {
    Random random = new Random(seed);
    fleet.publishMigration("ALTER TABLE job ADD fax TEXT DEFAULT '555'");
    Replica author = pushTransactions(fleet.addSite(), random);
    List<Batch> batches = fleet.listBatches(headquarters);
    fleet.syncAll();
    fleet.publishMigration("ALTER TABLE job DROP fax");
    fleet.syncAll();

    for (Replica site : List.of(headquarters, north, author)) {
      List<Batch> duplicates = new ArrayList<>(fleet.listBatches(site));
      duplicates.retainAll(batches);
      Collections.shuffle(duplicates, random);
      for (Batch duplicate : duplicates) {
        assertThat(site.mergeBatches(List.of(duplicate), Map.of()).getAppliedEditCount()).isZero();
      }
      assertThat(listHoldReasons(site)).isEmpty();
      assertThat(site.getStatus().droppedValueCount()).isZero();
    }
  }

  /** A group of a process's first seal has one segment for each batch. */
  @Test
  void duplicateOfAForgottenSegmentDoesNotHoldLaterEdits() {
    Replica author = fleet.addSite();
    List<Batch> duplicates = fleet.pushSql(author, formatInsert("north"));
    new PartitionStore(author.getDatabase())
        .addNames(IntStream.range(0, 260).mapToObj(Integer::toString).toList());
    for (int index = 0; index < 70; index++) {
      fleet.pushSql(author, formatInsert("north"));
    }
    author = restartSite(author);
    fleet.pushSql(author, "INSERT INTO job SELECT name, 0, 'new' FROM syncline_subscription");
    mergeAndReplay(north, fleet.listBatches(north));
    mergeAndReplay(author, duplicates);
    fleet.pushSql(author, formatInsert("south"));
    mergeAndReplay(north, fleet.pushSql(author, formatInsert("north")));

    assertThat(listHoldReasons(north)).isEmpty();
    assertThat(listJobs(north)).hasSize(73);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void restoredAuthorLinksToNoForgottenHeadOfItsBackup(long seed, boolean regainsBySnapshot) {
    Replica author = fleet.addSite();
    fleet.pushSql(author, formatInsert("north") + "INSERT INTO part VALUES ('valve')");
    author.getSealedBatches().recordReceipt(1, 2, 1, 2);
    Replica restored = fleet.cloneSite(author);
    author = pushTransactions(author, new Random(seed));
    for (int index = 0; index < TRANSACTION_COUNT / 2; index++) {
      fleet.pushSql(author, formatInsert("north") + "INSERT INTO part VALUES (" + index + ")");
    }
    List.of(north, headquarters).forEach(site -> mergeAndReplay(site, fleet.listBatches(site)));
    if (regainsBySnapshot) {
      Path file = fleet.createFile();
      headquarters.writeSnapshot(file);
      restored.mergeSnapshot(file);
    } else {
      mergeAndReplay(restored, fleet.listBatches(restored));
    }

    fleet.pushSql(restored, formatInsert("south"));
    mergeAndReplay(north, fleet.pushSql(restored, formatInsert("north")));

    assertThat(listHoldReasons(north)).isEmpty();
    assertThat(listJobs(north))
        .isEqualTo(listJobs(restored).stream().filter(job -> job.startsWith("north")).toList());
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "0, 70", "30, 70", "60, 140"})
  void restoredAuthorLinksToItsAbandonedBranch(int earlierBatchCount, int laterBatchCount) {
    checkAbandonedBranchIsAwaited(earlierBatchCount, laterBatchCount);
  }

  @Test
  @ExpectedFailure("rec56")
  void restoredAuthorLinksToAbandonedBranchThatItRegainsLate() {
    checkAbandonedBranchIsAwaited(70, 0);
  }

  /** The restored author seals the two numbers of batches before and after it regains an edit. */
  private void checkAbandonedBranchIsAwaited(int earlierBatchCount, int laterBatchCount) {
    Replica author = fleet.addSite();
    Replica restored = fleet.cloneSite(author);
    List<Batch> abandoned = fleet.pushSql(author, formatInsert("north"));
    mergeAndReplay(north, fleet.pushSql(restored, formatInsert("north")));
    for (int index = 0; index < earlierBatchCount; index++) {
      fleet.pushSql(restored, formatInsert("south"));
    }
    mergeAndReplay(restored, abandoned);
    for (int index = 0; index < laterBatchCount; index++) {
      fleet.pushSql(restored, formatInsert("south"));
    }
    restored.getSealedBatches().recordReceipt(1, Integer.MAX_VALUE, 1, 2);

    mergeAndReplay(north, fleet.pushSql(restored, formatInsert("north")));
    assertThat(listJobs(north)).hasSize(1);

    mergeAndReplay(north, abandoned);
    assertThat(listJobs(north)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void snapshotOfOnePartitionSaysNothingOfTheOthers(long seed) {
    Random random = new Random(seed);
    Replica depot = fleet.addSite();
    Replica author = pushTransactions(fleet.addSite(), random);
    Path file = fleet.createFile();
    author.writeSnapshot(file, new SnapshotFilter(0, 0, north.getSubscription()));
    depot.mergeSnapshot(file);
    Replica joined = fleet.addSite();
    file = fleet.createFile();
    depot.writeSnapshot(file);
    joined.mergeSnapshot(file);

    for (Replica site : List.of(depot, joined)) {
      List<Batch> batches = new ArrayList<>(fleet.listBatches(site));
      Collections.shuffle(batches, random);
      batches.forEach(batch -> mergeAndReplay(site, List.of(batch)));
      assertThat(listJobs(site)).isEqualTo(listJobs(author));
    }
  }

  @Test
  void appliesASkippedBatchThatArrivesAfterItsSegmentHasContinued() {
    Replica author = fleet.addSite();
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      fleet.pushSql(author, formatInsert("north"));
    }
    List<Batch> batches = new ArrayList<>(fleet.listBatches(headquarters));
    List<Batch> lost = List.of(batches.remove(5), batches.remove(5));
    headquarters.skipPredecessor(author.getSiteId(), lost.get(1).hash());
    mergeAndReplay(headquarters, batches);
    assertThat(listJobs(headquarters)).hasSize(TRANSACTION_COUNT - 2);

    lost.forEach(batch -> mergeAndReplay(headquarters, List.of(batch)));
    assertThat(listJobs(headquarters)).isEqualTo(listJobs(author));
  }

  @Test
  void startsASegmentForEachConnection() {
    Replica author = fleet.addSite();
    for (int index = 0; index < 3; index++) {
      fleet.pushSql(author, formatInsert("north"));
    }
    author.endSegment();
    int segmentId = fleet.listBatches(headquarters).get(2).getSegmentId();

    assertThat(fleet.pushSql(author, formatInsert("north")).get(0).getSegmentId())
        .isNotEqualTo(segmentId);
  }

  /** Returns the replica of {@code site} after its last restart. */
  private Replica pushTransactions(Replica site, Random random) {
    Replica author = site;
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      StringBuilder sql = new StringBuilder();
      for (int count = 1 + random.nextInt(2); count > 0; count--) {
        sql.append(formatInsert(PartitionedReplicas.REGIONS.get(random.nextInt(3))));
      }
      fleet.pushSql(author, sql.toString());
      if (random.nextInt(20) == 0) {
        author = restartSite(author);
      }
    }
    return author;
  }

  private Replica restartSite(Replica site) {
    Path file = site.getDatabase().getFile();
    fleet.getReplicas().remove(site);
    site.close();
    return fleet.addReplica(Replica.open(file, fleet));
  }

  private String formatInsert(String region) {
    return "INSERT INTO job(region, id, state) VALUES ('"
        + region
        + "', "
        + ++jobCount
        + ", 'new');";
  }
}
