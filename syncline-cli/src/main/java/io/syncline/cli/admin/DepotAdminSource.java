package io.syncline.cli.admin;

import io.syncline.cli.output.Report;
import io.syncline.cli.report.FleetMember;
import io.syncline.cli.report.PartitionCoverage;
import io.syncline.cli.report.QuarantineReports;
import io.syncline.cli.report.SiteNames;
import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.feed.CatchUpState;
import io.syncline.sync.depot.DepotStats;
import io.syncline.sync.depot.RoundRecords;
import io.syncline.sync.site.Site;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;

/** Observes a running depot when a request arrives. It holds no connection between requests. */
public final class DepotAdminSource implements AdminSource {

  private final Site site;
  private final Supplier<DepotStats> statsSupplier;
  private final Clock clock;
  private final ViolationMonitor violationMonitor;
  private final DepotMetrics metrics;
  private final RowOrders rowOrders = new RowOrders();

  public DepotAdminSource(Site site, Supplier<DepotStats> statsSupplier) {
    this.site = site;
    this.statsSupplier = statsSupplier;
    this.clock = site.getClock();
    this.violationMonitor = new ViolationMonitor(this::scanViolations, clock);
    this.metrics = new DepotMetrics(site.getDirectory(), observeDepot());
  }

  @Override
  public boolean isReady() {
    return statsSupplier.get().isReady();
  }

  @Override
  public String scrapeMetrics() {
    return metrics.scrapeMetrics(observeDepot());
  }

  @Override
  public Report createFleetReport(DeviceQuery query) {
    return observeDepot().createReport(query, RoundRecords.readHistories(site).toList(), rowOrders);
  }

  private DepotObservation observeDepot() {
    try (Replica replica = site.openReplica()) {
      DepotStats stats = statsSupplier.get();
      ViolationMonitor.Result violations = violationMonitor.pollResult();
      return new DepotObservation(
          site.getIdentity().name(),
          site.getDirectory().toAbsolutePath(),
          Instant.ofEpochMilli(clock.getEpochMillis() - stats.clockLeadMillis()),
          stats,
          replica.getStatus(),
          CatchUpState.isCaughtUp(replica.getDatabase()),
          replica.getFeeds().listFeeds(),
          new QuarantineReports(site, replica).listGroupsWithoutRowData(),
          new UnverifiedBatches(replica.getDatabase())
              .listAuthorIds().stream().map(new SiteNames(site)::getName).toList(),
          FleetMember.readMembers(site),
          PartitionCoverage.listPartitions(site.getControlStore().getView()),
          violations,
          violations == null || violationMonitor.isPending());
    }
  }

  private List<Violations.ConstraintCount> scanViolations() {
    try (Replica replica = site.openReplica()) {
      return new Violations(replica.getDatabase(), replica.getSchema().getCatalog())
          .countViolationsByConstraint();
    }
  }
}
