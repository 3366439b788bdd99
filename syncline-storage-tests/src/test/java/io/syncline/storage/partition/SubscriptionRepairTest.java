package io.syncline.storage.partition;

import static io.syncline.storage.partition.PartitionedReplicas.queryTexts;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.partition.Subscription;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaRepair;
import io.syncline.storage.migration.RepairReport;
import io.syncline.storage.row.SnapshotFilter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair whose reference already has the site's next subscription. */
class SubscriptionRepairTest extends PartitionTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"north south east", "north", "north east", "east"})
  void recordsMissedWritesOfKeptPartitionsAndKeepsTheOtherRows(String signedNames) {
    Subscription signed = Subscription.of(List.of(signedNames.split(" ")));
    Replica laptop = fleet.addSite("north", "south");
    fleet.pushSql(
        headquarters,
        "INSERT INTO job SELECT name, id, 'new' FROM syncline_subscription, (SELECT 1 AS id UNION SELECT 2)");
    fleet.pushSql(fleet.addSite(), "INSERT INTO job VALUES ('south', 3, 'new')");
    fleet.syncAll();
    queryTexts(laptop, "SELECT name FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = 'job'")
        .forEach(name -> laptop.getDatabase().executeScript("DROP TRIGGER " + name));
    fleet.commitSql(laptop, "UPDATE job SET state = 'missed' WHERE id = 1");
    Path file = fleet.createFile();
    headquarters.writeSnapshot(file, new SnapshotFilter(0, 0, signed));

    RepairReport report = new ReplicaRepair(laptop).repairFromSnapshot(file);
    fleet.syncAll();

    List<String> keptNames = signed.intersectWith(laptop.getSubscription()).getNames();
    assertThat(queryTexts(headquarters, "SELECT region FROM job WHERE state = 'missed'"))
        .isEqualTo(keptNames);
    assertThat(listJobs(headquarters)).hasSize(7);
    assertThat(report.problems()).hasSize(keptNames.size() == 2 ? 0 : 1);
    if (keptNames.size() < 2) {
      assertThat(
              queryTexts(laptop, "SELECT region FROM local_unverified_job WHERE state = 'missed'"))
          .contains("south")
          .hasSize(2 - keptNames.size());
    }
  }
}
