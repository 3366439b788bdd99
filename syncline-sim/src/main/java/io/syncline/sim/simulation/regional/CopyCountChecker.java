package io.syncline.sim.simulation.regional;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.site.Site;
import io.syncline.sync.wire.VectorCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * R4: a depot truncates a range only after enough holders of its partition, headquarters among
 * them, have had it. The same count applies to what it reports to a device as replicated.
 */
final class CopyCountChecker extends InvariantChecker {
  private static final int COPY_COUNT = 3;

  private final RegionalMonitor monitor;
  private final Map<String, VersionVector> maxHeadsBySiteName = new HashMap<>();

  /** By process, because a power loss or a restore moves offsets back. */
  private final Map<Site, LogState> statesByProcess = new HashMap<>();

  private record LogState(VersionVector heads, VersionVector floors) {}

  CopyCountChecker(RegionalMonitor monitor) {
    super("R4");
    this.monitor = monitor;
  }

  @Override
  void onLogCommit(SimulatedSite depot, VersionVector heads, VersionVector floors) {
    maxHeadsBySiteName
        .computeIfAbsent(depot.getSiteName(), name -> new VersionVector())
        .advanceTo(heads);
    LogState previous =
        depot
            .findSite()
            .map(site -> statesByProcess.put(site, new LogState(heads, floors)))
            .orElse(null);
    if (previous == null) {
      return;
    }
    for (StreamHead floor : floors.listHeadsAhead(previous.floors)) {
      // A floor above the previous head skips entries that a snapshot has supplied.
      if (floor.offset() <= previous.heads.getOffset(floor.streamId())) {
        List<String> names = listHolderNames(floor);
        if (!names.contains(SimulatedFleet.HEADQUARTERS_NAME)
            || names.size() < Math.min(COPY_COUNT, countRequiredHolders(floor) - 1)) {
          recordViolation(
              Text.format("%s truncates up to %s, which only %s have had", depot, floor, names));
        }
      }
    }
  }

  @Override
  void onSend(SimulatedSite source, SimulatedSite destination, Message message) {
    if (message.hasReportReply()) {
      for (StreamHead head :
          VectorCodec.decodeVector(message.getReportReply().getReplicated().getExplicit())
              .listHeads()) {
        List<String> names = listHolderNames(head);
        if (names.size() < Math.min(COPY_COUNT, countRequiredHolders(head))) {
          recordViolation(
              Text.format(
                  "%s reports %s as replicated, which only %s have had", source, head, names));
        }
      }
    }
  }

  private int countRequiredHolders(StreamHead head) {
    return monitor.listRequiredHolders(head.partitionId()).size();
  }

  private List<String> listHolderNames(StreamHead head) {
    return maxHeadsBySiteName.entrySet().stream()
        .filter(entry -> entry.getValue().getOffset(head.streamId()) >= head.offset())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
