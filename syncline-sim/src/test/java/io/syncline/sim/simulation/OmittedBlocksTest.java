package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.OmittedBlocks;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A device that joins after a drop gets no rows that an earlier migration wrote to that column. */
class OmittedBlocksTest extends SimulatedFleetTestBase {
  private static final String COPY_SQL =
      "CREATE TABLE account(id TEXT PRIMARY KEY NOT NULL, secret TEXT, note TEXT); INSERT INTO account SELECT id, state, 'copied' FROM job";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE account DROP secret | 0",
        "DROP TABLE account | 0",
        "UPDATE account SET secret = substr(secret, -2) | 0",
        "ALTER TABLE account ADD other | 1",
        "ALTER TABLE job DROP state | 1"
      })
  void omitsBlocksWithDroppedColumns(String changeSql, int expectedBlockCount) {
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    commitSql(headquarters, "INSERT INTO job VALUES ('a', 'confidential')");
    SimulatedSite offline = addDevice("offline");
    publishMigration(COPY_SQL);
    publishMigration(changeSql);

    SimulatedSite joined = addDevice("joined");
    settleFleet();
    assertThat(countBlocks(joined, "confidential")).isEqualTo(expectedBlockCount);
    assertThat(countBlocks(offline, "confidential")).isEqualTo(1);

    publishMigration("INSERT INTO job(id) VALUES ('see' || 'ded')");
    settleFleet();
    assertThat(countBlocks(joined, "seeded")).isOne();
    assertThat(
            getStore(joined).getView().getPosition().setDigest()
                ^ OmittedBlocks.readDigest(getStore(joined)))
        .isEqualTo(getStore(headquarters).getView().getPosition().setDigest());
  }

  private void publishMigration(String sql) {
    fleet.awaitResult(fleet.publishMigration(fleet.getHeadquarters(), replica -> sql));
    fleet.getScheduler().runFor(10_000);
  }

  private static int countBlocks(SimulatedSite site, String value) {
    int blockCount = 0;
    for (Iterator<byte[]> blocks = getStore(site).exportResidualBlocks(); blocks.hasNext(); ) {
      blockCount += new String(blocks.next(), StandardCharsets.ISO_8859_1).contains(value) ? 1 : 0;
    }
    return blockCount;
  }

  private static ControlStore getStore(SimulatedSite site) {
    return site.findSite().orElseThrow().getControlStore();
  }
}
