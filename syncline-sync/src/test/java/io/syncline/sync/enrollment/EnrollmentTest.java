package io.syncline.sync.enrollment;

import static io.syncline.sync.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.codec.Hash;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.EnrolledSite;
import io.syncline.sync.control.SkippedPredecessor;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    long smallFleetByteCount = measureExchange(laptop, "laptop");
    enrollDevices(headquarters, "bulk", 2000);
    laptop.exchangeWith(headquarters);
    ControlStore store = laptop.site.getControlStore();
    assertThat(store.listSites()).hasSize(63);
    assertThat(headquarters.site.getControlStore().listSites())
        .hasSize(2002)
        .map(EnrolledSite::identity)
        .allSatisfy(site -> assertThat(store.findSiteName(site.siteId())).contains(site.name()));
    assertThat(measureExchange(laptop, "bulk1999")).isLessThan(smallFleetByteCount + 200);
    fleet.enrollSite("late", Role.DEVICE);
    assertThat(measureExchange(laptop, "late")).isLessThan(smallFleetByteCount + 8000);
    assertThat(store.listSiteIds("late")).hasSize(1);
  }

  /** The laptop is the last site of its group of 64, the first of the next, or in a later one. */
  @ParameterizedTest
  @ValueSource(ints = {61, 62, 130})
  void deviceStoresItsGroupAndReturnsItToRestoredHeadquarters(int earlierDeviceCount) {
    Path backupFile = fleet.createBackup(headquarters, "hq.backup");
    List<Integer> siteIds =
        new ArrayList<>(enrollDevices(headquarters, "early", earlierDeviceCount));
    ControlNode laptop = fleet.addDevice("laptop", headquarters.startServing());
    ControlStore store = laptop.site.getControlStore();
    laptop.connectTo(headquarters);
    siteIds.add(laptop.getSiteId());
    siteIds.addAll(enrollDevices(headquarters, "late", 2));
    ControlFleet.awaitResult(headquarters.getHeadquarters().revokeSite("early0"));
    waitUntil(
        "the laptop has the revocation and the last name",
        () -> laptop.getView().isRevoked(siteIds.get(0)) && !store.listSiteIds("late1").isEmpty());
    assertThat(siteIds).allSatisfy(siteId -> assertThat(store.findSiteName(siteId)).isPresent());

    headquarters.stopServing();
    ControlNode restored = fleet.restoreNode(backupFile, "restored").startServing();
    laptop.exchangeWith(restored);

    siteIds.removeIf(siteId -> siteId / 64 != laptop.getSiteId() / 64);
    siteIds.add(0, headquarters.getSiteId());
    for (ControlNode node : List.of(laptop, restored)) {
      assertThat(node.site.getControlStore().readEnrolledSiteIds().stream()).isEqualTo(siteIds);
    }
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

  /** Names precede a depot's first data frame, but can follow the completion of the exchange. */
  private long measureExchange(ControlNode laptop, String newestName) {
    Connection connection = laptop.connectTo(headquarters);
    waitUntil(
        "the laptop has the name " + newestName,
        () -> !laptop.site.getControlStore().listSiteIds(newestName).isEmpty());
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
