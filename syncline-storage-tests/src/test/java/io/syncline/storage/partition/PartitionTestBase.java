package io.syncline.storage.partition;

import static io.syncline.storage.partition.PartitionedReplicas.queryTexts;

import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Headquarters and a laptop of the north, with one partitioned and one shared table. */
abstract class PartitionTestBase {
  PartitionedReplicas fleet;
  Replica headquarters;
  Replica north;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new PartitionedReplicas(directory, WriterMode.SQL);
    fleet.publishMigration(
        """
        CREATE TABLE job(region TEXT, id INTEGER, state TEXT, PRIMARY KEY(region, id));
        CREATE TABLE part(name TEXT PRIMARY KEY)""");
    headquarters = fleet.getHeadquarters();
    north = fleet.addSite("north");
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  static List<String> listJobs(Replica site) {
    return queryTexts(site, "SELECT region || ' ' || id || ' ' || state FROM job");
  }
}
