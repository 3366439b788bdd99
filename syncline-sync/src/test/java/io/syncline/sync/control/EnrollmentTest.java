package io.syncline.sync.control;

import static io.syncline.sync.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.codec.Hash;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.ControlFleet;
import io.syncline.sync.site.ControlFleetTestBase;
import io.syncline.sync.site.ControlNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EnrollmentTest extends ControlFleetTestBase {
  @Test
  void enrollsAllOrNone() {
    fleet.enrollSite("laptop1", Role.DEVICE);
    assertThatThrownBy(() -> enrollDevices(headquarters, "laptop", 3))
        .hasMessageContaining("'laptop1' is already enrolled");
    assertThat(headquarters.site.getControlStore().listSites()).hasSize(2);
  }

  @Test
  void refusesUnsafeNames() {
    for (String name : List.of("", "../x", "a b", "-flag", "a\nb", "x".repeat(65))) {
      assertThatThrownBy(() -> new EnrollmentRequest(name, Role.DEVICE))
          .hasMessageContaining("invalid site name");
    }
  }

  @Test
  void enrollsRevokedNameAgainUnderNewId() {
    int revokedId = fleet.enrollSite("laptop", Role.DEVICE).getIdentity().siteId();
    ControlFleet.awaitResult(headquarters.getHeadquarters().revokeSite("laptop"));
    SiteIdentity replacement = fleet.enrollSite("laptop", Role.DEVICE).getIdentity();
    assertThat(replacement.siteId()).isNotEqualTo(revokedId);
    assertThat(headquarters.site.getControlStore().findSite("laptop").orElseThrow().identity())
        .isEqualTo(replacement);
  }

  @Test
  void neverReusesIdsThatRestoredHeadquartersHasLost() {
    headquarters.startServing();
    fleet.addVoter("depot");
    headquarters.stopServing();
    Path backupFile = fleet.createBackup(headquarters, "hq.backup");
    List<Integer> siteIds = new ArrayList<>(enrollDevices(headquarters, "lost", 5));
    siteIds.addAll(enrollDevices(fleet.restoreNode(backupFile, "first"), "first", 5));
    siteIds.addAll(enrollDevices(fleet.restoreNode(backupFile, "second"), "second", 5));
    assertThat(siteIds).hasSize(15).doesNotHaveDuplicates();
  }

  @Test
  void enrollsAtRestoredHeadquartersWithoutForkingChain() {
    Path backupFile = fleet.createBackup(headquarters, "hq.backup");
    headquarters.publishMigration(ControlFleet.CREATE_JOB);
    ControlNode laptop = fleet.addDevice("laptop", headquarters.startServing());
    ControlNode restored = fleet.restoreNode(backupFile, "restored");
    List<Integer> siteIds = new ArrayList<>(enrollDevices(restored, "first", 2));
    siteIds.addAll(enrollDevices(restored, "second", 2));
    assertThat(siteIds).doesNotHaveDuplicates().doesNotContain(laptop.getSiteId());
    laptop.exchangeWith(restored.startServing());
    assertThat(restored.getView().getSchemaVersion()).isOne();
  }

  @Test
  void exchangesBytesThatFollowChangeAndNotFleetSize() {
    ControlNode laptop = fleet.addDevice("laptop", headquarters.startServing());
    long smallFleetByteCount = measureExchange(laptop);
    enrollDevices(headquarters, "bulk", 2000);
    laptop.exchangeWith(headquarters);
    assertThat(laptop.site.getControlStore().listSites()).hasSize(2002);
    assertThat(measureExchange(laptop)).isLessThan(smallFleetByteCount + 200);
    fleet.enrollSite("late", Role.DEVICE);
    assertThat(measureExchange(laptop)).isLessThan(smallFleetByteCount + 8000);
    assertThat(laptop.site.getControlStore().findSite("late")).isPresent();
  }

  @Test
  void forwardsLaterRecordsOverOpenConnections() {
    headquarters.startServing();
    ControlNode depot = fleet.addVoter("depot");
    ControlNode laptop = fleet.addDevice("laptop", depot);
    depot.connectTo(headquarters);
    laptop.connectTo(depot);
    ControlFleet.awaitResult(headquarters.getHeadquarters().skipPredecessor(9, new Hash(1, 2)));
    fleet.openNode(root.resolve("hq"), fleet.clock).publishMigration(ControlFleet.CREATE_JOB);
    waitUntil(
        "the laptop has version 1", () -> laptop.getService().getView().getSchemaVersion() == 1);
    assertThat(laptop.getView().getSkippedPredecessors())
        .containsExactly(new SkippedPredecessor(9, new Hash(1, 2)));
    assertThat(laptop.site.getDepotAddresses())
        .containsExactly(depot.getAddress(), headquarters.getAddress());
  }

  private long measureExchange(ControlNode laptop) {
    Connection connection = laptop.connectTo(headquarters);
    return laptop.callOnLoop(
        () -> {
          connection.close();
          return connection.getSentByteCount() + connection.getReceivedByteCount();
        });
  }

  private static List<Integer> enrollDevices(ControlNode node, String prefix, int count) {
    List<EnrollmentRequest> requests =
        IntStream.range(0, count)
            .mapToObj(index -> new EnrollmentRequest(prefix + index, Role.DEVICE))
            .toList();
    return ControlFleet.awaitResult(node.getHeadquarters().enrollSites(requests, List.of()))
        .stream()
        .map(file -> file.getIdentity().siteId())
        .toList();
  }
}
