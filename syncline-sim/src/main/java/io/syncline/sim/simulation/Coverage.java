package io.syncline.sim.simulation;

import io.syncline.sim.simulation.check.History;
import io.syncline.sim.simulation.check.Round;
import io.syncline.sim.simulation.check.VersionGap;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.workload.ItemColumn;
import io.syncline.sim.simulation.workload.Observation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Counts the cases that a finished run has reached. */
final class Coverage {
  private final History history;

  Coverage(History history) {
    this.history = history;
  }

  /** Adds to the history's counters. */
  void countCases(SimulatedFleet fleet) {
    history.addToCounter("seeds", 1);
    history.addToCounter("events", fleet.getScheduler().getExecutedEventCount());
    history.addToCounter("transactions", history.transactions().size());
    history
        .transactions()
        .forEach(transaction -> history.addToCounter("edits", transaction.edits().size()));
    history.addToCounter(
        "edits with an observed clock error", history.observedErrorEditIds().cardinality());
    history.addToCounter("observations", history.observations().size());
    history.addToCounter("checked rounds", history.rounds().size());
    history.addToCounter(
        "checked rounds that loaded a snapshot",
        history.rounds().stream().filter(Round::isSnapshotLoaded).count());
    fleet
        .getSites()
        .forEach(
            site ->
                history.addToCounter("commits undone by power loss", site.getLostCommitCount()));
    history
        .conflictLists()
        .forEach(
            list ->
                list.kindsByValue()
                    .values()
                    .forEach(kind -> history.addToCounter("conflicts listed as " + kind, 1)));
    history.finalObservations().stream()
        .findFirst()
        .ifPresent(
            observation ->
                history.addToCounter(
                    "final edits without a timestamp",
                    observation.editIds().stream()
                        .filter(id -> !history.editTimes().containsKey(id))
                        .count()));
    countRevocationCases(fleet);
    history.versionGaps().forEach(this::countTransforms);
  }

  private void countRevocationCases(SimulatedFleet fleet) {
    history.addToCounter(
        "edits of unauthorized authors", history.unauthorizedEditIds().cardinality());
    history.addToCounter("edits of stolen depots", history.forgedEditIds().cardinality());
    history.addToCounter(
        "observations of other sites with a stolen depot's edit",
        history.observations().stream()
            .filter(
                item ->
                    item.editIds().intersects(history.forgedEditIds())
                        && !item.ownEditIds().intersects(history.forgedEditIds()))
            .count());
    history
        .confidentialEditIds()
        .forEach(
            (hostName, editIds) ->
                history.addToCounter(
                    "edits kept from a revoked "
                        + (fleet.getSite(hostName).isDepot() ? "depot" : "device"),
                    editIds.cardinality()));
  }

  /** A backfill gives the converted column a new name, and a rebuild keeps the name. */
  private void countTransforms(VersionGap gap) {
    Set<String> kinds = new HashSet<>();
    for (int version = gap.oldVersion() + 1; version <= gap.newVersion(); version++) {
      List<ItemColumn> previous = listColumns(version - 1);
      for (ItemColumn column : listColumns(version)) {
        previous.stream()
            .filter(column::isSuccessorOf)
            .forEach(
                source -> kinds.add(source.name().equals(column.name()) ? "rebuild" : "backfill"));
      }
    }
    kinds.forEach(kind -> history.addToCounter(gap.cause() + " across a " + kind, 1));
  }

  private List<ItemColumn> listColumns(int version) {
    return history.observations().stream()
        .filter(observation -> observation.schemaVersion() == version)
        .map(Observation::columns)
        .findFirst()
        .orElse(List.of());
  }
}
