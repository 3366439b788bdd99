package io.syncline.cli.admin;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.syncline.storage.feed.FeedStatus;
import io.syncline.storage.feed.ReloadReason;
import io.syncline.sync.depot.DepotStats;
import io.syncline.sync.depot.DepotStats.Counters;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Formats observations of a depot as Prometheus metrics. No metric has a label per device. */
final class DepotMetrics {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final MultiGauge peerLag =
      registerMultiGauge("peer.lag.entries", "Log entries that a linked depot lacks");
  private final MultiGauge devicesByVersion =
      registerMultiGauge("fleet.devices", "Unrevoked devices by schema version");
  private final MultiGauge partitionHolders =
      registerMultiGauge("partition.holders", "Depots that hold a partition, if some are regional");
  private final MultiGauge roundDuration =
      registerMultiGauge(
          "recent.sync.duration.seconds", "Duration of the latest rounds served here");
  private final MultiGauge health =
      registerMultiGauge(
          "fleet.health.failures", "Sites or constraints that fail a check of the admin page");
  private final MultiGauge feedLag =
      registerMultiGauge("feed.lag.seconds", "Age of a feed's oldest unacknowledged change");
  private final MultiGauge feedKeys =
      registerMultiGauge("feed.pending.keys", "Changed keys after a feed's acknowledged cursor");
  private final MultiGauge feedReloads =
      registerMultiGauge("feed.last.reload.seconds", "Unix time of a feed's last reload");
  private DepotObservation observation;

  DepotMetrics(Path siteDirectory, DepotObservation firstObservation) {
    this.observation = firstObservation;
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    new DiskSpaceMetrics(siteDirectory.toFile()).bindTo(registry);
    registerGauges();
    registerCounters();
  }

  synchronized String scrapeMetrics(DepotObservation newObservation) {
    observation = newObservation;
    Map<String, Number> lagByPeer = new TreeMap<>();
    observation.stats().peers().stream()
        .filter(DepotStats.Peer::isConnected)
        .forEach(peer -> lagByPeer.put(peer.name(), peer.lagEntryCount()));
    replaceRows(peerLag, "peer", lagByPeer);
    replaceRows(devicesByVersion, "schema_version", observation.countDevicesByVersion());
    replaceRows(roundDuration, "percentile", computeRoundPercentiles());
    Map<String, Number> holdersByPartition = new TreeMap<>();
    observation
        .partitions()
        .forEach(
            partition -> holdersByPartition.put(partition.name(), partition.holderNames().size()));
    replaceRows(partitionHolders, "partition", holdersByPartition);
    Map<String, Number> failuresByCheck = new TreeMap<>();
    FleetHealth.listChecks(observation)
        .forEach(check -> failuresByCheck.put(check.name(), check.count()));
    if (observation.countViolations() == null) {
      failuresByCheck.put(FleetHealth.CONSTRAINT_CHECK_NAME, Double.NaN);
    }
    replaceRows(health, "check", failuresByCheck);
    replaceFeedRows();
    return registry.scrape();
  }

  private void replaceFeedRows() {
    Map<String, Number> lagByFeed = new TreeMap<>();
    Map<String, Number> keyCountByFeed = new TreeMap<>();
    List<MultiGauge.Row<?>> reloads = new ArrayList<>();
    for (FeedStatus feed : observation.feeds()) {
      lagByFeed.put(feed.name(), feed.lagMillis() / 1000.0);
      keyCountByFeed.put(feed.name(), feed.pendingKeyCount());
      ReloadReason reason = feed.lastReloadReason();
      if (reason != null) {
        reloads.add(
            MultiGauge.Row.of(
                Tags.of("feed", feed.name(), "reason", reason.getName()),
                feed.lastReloadMillis() / 1000.0));
      }
    }
    replaceRows(feedLag, "feed", lagByFeed);
    replaceRows(feedKeys, "feed", keyCountByFeed);
    feedReloads.register(reloads, /* overwrite= */ true);
  }

  private void registerGauges() {
    addGauge("ready", "1 while the depot serves devices", state -> state.stats().isReady() ? 1 : 0);
    addGauge(
        "isolated",
        "1 while the depot reaches no other depot",
        state -> state.stats().isIsolated() ? 1 : 0);
    addGauge(
        "caught.up",
        "0 from a join or restore until the depot has the fleet's edits",
        state -> state.isCaughtUp() ? 1 : 0);
    addGauge(
        "problems",
        "Storage failures, overload and schema drift of this depot",
        state -> state.listProblems().size());
    addGauge(
        "device.connections", "Connected devices", state -> state.stats().deviceConnectionCount());
    addGauge(
        "watcher.lag.seconds",
        "Longest wait of entries for a watching device",
        state -> state.stats().maxWatcherLagMillis() / 1000.0);
    addGauge("depot.connections", "Linked depots", state -> state.stats().depotConnectionCount());
    addGauge(
        "log.bytes", "Size of the retained log", state -> (double) state.stats().logByteCount());
    addGauge(
        "unapplied.bytes",
        "Log that data.db does not reflect yet",
        state -> (double) state.stats().unappliedByteCount());
    addGauge("streams", "Entries of the version vector", state -> state.stats().streamCount());
    addGauge(
        "schema.version", "Schema version of this depot", state -> state.replica().schemaVersion());
    addGauge(
        "quarantined.edits",
        "Edits that this depot holds back",
        state -> (double) state.replica().quarantinedEditCount());
    addGauge(
        "dropped.values",
        "Listed values of dropped columns and tables",
        state -> (double) state.replica().droppedValueCount());
    addGauge(
        "fleet.conflicts",
        "Lost writes that the sites list",
        state -> (double) state.countFleetConflicts());
    addGauge(
        "fleet.clock.refused.sites",
        "Sites whose last contact was a clock refusal",
        state -> (double) state.countClockRefusedSites());
    addGauge(
        "fleet.problem.sites",
        "Sites whose last report names a problem",
        state -> (double) state.countSitesWithProblem());
    addGauge(
        "fleet.stale.devices",
        "Devices without a complete push in 24 hours",
        state -> (double) state.countStaleDevices());
  }

  private void registerCounters() {
    addCounter("sync.rounds", "Device rounds served", Counters::roundCount);
    addCounter("clock.refusals", "Connections refused for clock skew", Counters::clockRefusalCount);
    addCounter(
        "overload.refusals",
        "Rounds deferred at the connection limit",
        Counters::overloadRefusalCount);
    addCounter("accepted.batches", "Pushed batches stored", Counters::acceptedBatchCount);
    addCounter("accepted.edits", "Pushed edits stored", Counters::acceptedEditCount);
    addCounter("rejected.batches", "Pushed batches refused", Counters::rejectedBatchCount);
    addCounter("applied.edits", "Edits merged into data.db", Counters::appliedEditCount);
    addCounter("received.bytes", "Frame bytes received", Counters::receivedByteCount);
    addCounter("sent.bytes", "Frame bytes sent", Counters::sentByteCount);
  }

  private Map<String, Number> computeRoundPercentiles() {
    long[] durations =
        observation.stats().recentRoundMillis().stream()
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();
    Map<String, Number> secondsByPercentile = new TreeMap<>();
    for (int percentile : durations.length == 0 ? List.<Integer>of() : List.of(50, 99, 100)) {
      int index = Percentiles.computeIndex(percentile, durations.length);
      secondsByPercentile.put(String.valueOf(percentile), durations[index] / 1000.0);
    }
    return secondsByPercentile;
  }

  private void addGauge(String name, String help, ToDoubleFunction<DepotObservation> reader) {
    Gauge.builder("syncline." + name, () -> reader.applyAsDouble(observation))
        .description(help)
        .register(registry);
  }

  private void addCounter(String name, String help, ToDoubleFunction<Counters> reader) {
    FunctionCounter.builder(
            "syncline." + name,
            this,
            metrics -> reader.applyAsDouble(metrics.observation.stats().counters()))
        .description(help)
        .register(registry);
  }

  private MultiGauge registerMultiGauge(String name, String help) {
    return MultiGauge.builder("syncline." + name).description(help).register(registry);
  }

  private static void replaceRows(MultiGauge gauge, String label, Map<String, Number> values) {
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    values.forEach((key, value) -> rows.add(MultiGauge.Row.of(Tags.of(label, key), value)));
    gauge.register(rows, true);
  }
}
