package io.syncline.cli.report;

import static io.syncline.sync.control.PartitionHolders.REPLICATION_FACTOR;

import io.syncline.cli.output.Report;
import io.syncline.core.partition.Partitions;
import io.syncline.core.util.Text;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.security.Role;
import java.util.List;
import java.util.Optional;

/**
 * The depots that hold one partition.
 *
 * @param holderNames headquarters, and the unrevoked depots that have served
 */
public record PartitionCoverage(String name, List<String> holderNames) {
  private static final int MAX_LISTED_NAME_COUNT = 10;

  /** Returns every partition by name, or none if the fleet has no regional depot. */
  public static List<PartitionCoverage> listPartitions(FleetView view) {
    return !view.getHolders().hasRegionalDepot()
        ? List.of()
        : view.getPartitionRecords().getNames().stream()
            .map(name -> describePartition(view, name))
            .toList();
  }

  private static PartitionCoverage describePartition(FleetView view, String name) {
    return new PartitionCoverage(
        name,
        view.getHolders().listHolders(Partitions.computeId(name)).stream()
            .filter(
                depot -> depot.address() != null || depot.identity().role() == Role.HEADQUARTERS)
            .map(depot -> depot.identity().name())
            .toList());
  }

  public static List<String> listUnderReplicatedNames(List<PartitionCoverage> partitions) {
    return partitions.stream()
        .filter(partition -> partition.holderNames.size() < REPLICATION_FACTOR)
        .map(PartitionCoverage::name)
        .toList();
  }

  public static Optional<String> findWarning(List<PartitionCoverage> partitions) {
    List<String> names = listUnderReplicatedNames(partitions);
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            Text.format(
                "these partitions have fewer than %d holders, headquarters included: %s (%d in all); enroll and start further depots with 'syncline enroll --role depot --partitions'",
                REPLICATION_FACTOR,
                String.join(", ", names.stream().limit(MAX_LISTED_NAME_COUNT).toList()),
                names.size()));
  }

  public Report createReport() {
    return new Report().addField("name", name).addField("holders", holderNames);
  }
}
