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
  private final MultiGauge peerLag = registerMultiGauge("peer.lag.entries");
  private final MultiGauge devicesByVersion = registerMultiGauge("fleet.devices");
  private final MultiGauge roundDuration = registerMultiGauge("recent.sync.duration.seconds");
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
    return registry.scrape();
  }

  private void registerGauges() {
    addGauge("ready", state -> state.stats().isReady() ? 1 : 0);
    addGauge("isolated", state -> state.stats().isIsolated() ? 1 : 0);
    addGauge("problems", state -> state.listProblems().size());
    addGauge("device.connections", state -> state.stats().deviceConnectionCount());
    addGauge("depot.connections", state -> state.stats().depotConnectionCount());
    addGauge("log.bytes", state -> (double) state.stats().logByteCount());
    addGauge("unapplied.bytes", state -> (double) state.stats().unappliedByteCount());
    addGauge("streams", state -> state.stats().streamCount());
    addGauge("schema.version", state -> state.replica().schemaVersion());
    addGauge("quarantined.edits", state -> (double) state.replica().quarantinedEditCount());
    addGauge("dropped.values", state -> (double) state.replica().droppedValueCount());
    addGauge("fleet.clock.refused.sites", state -> (double) state.countClockRefusedSites());
    addGauge("fleet.problem.sites", state -> (double) state.countSitesWithProblem());
    addGauge("fleet.stale.devices", state -> (double) state.countStaleDevices());
  }

  private void registerCounters() {
    addCounter("sync.rounds", Counters::roundCount);
    addCounter("clock.refusals", Counters::clockRefusalCount);
    addCounter("overload.refusals", Counters::overloadRefusalCount);
    addCounter("accepted.batches", Counters::acceptedBatchCount);
    addCounter("accepted.edits", Counters::acceptedEditCount);
    addCounter("rejected.batches", Counters::rejectedBatchCount);
    addCounter("applied.edits", Counters::appliedEditCount);
    addCounter("received.bytes", Counters::receivedByteCount);
    addCounter("sent.bytes", Counters::sentByteCount);
  }

  private Map<String, Number> computeRoundPercentiles() {
    long[] durations =
        observation.stats().recentRounds().stream()
            .mapToLong(DepotStats.Round::durationMillis)
            .sorted()
            .toArray();
    Map<String, Number> secondsByPercentile = new TreeMap<>();
    for (int percentile : durations.length == 0 ? List.<Integer>of() : List.of(50, 99, 100)) {
      int index = (int) Math.ceil(percentile / 100.0 * durations.length) - 1;
      secondsByPercentile.put(String.valueOf(percentile), durations[index] / 1000.0);
    }
    return secondsByPercentile;
  }

  private void addGauge(String name, ToDoubleFunction<DepotObservation> reader) {
    Gauge.builder("syncline." + name, () -> reader.applyAsDouble(observation)).register(registry);
  }

  private void addCounter(String name, ToDoubleFunction<Counters> reader) {
    FunctionCounter.builder(
            "syncline." + name,
            this,
            metrics -> reader.applyAsDouble(metrics.observation.stats().counters()))
        .register(registry);
  }

  private MultiGauge registerMultiGauge(String name) {
    return MultiGauge.builder("syncline." + name).register(registry);
  }

  private static void replaceRows(MultiGauge gauge, String label, Map<String, Number> values) {
    List<MultiGauge.Row<?>> rows = new ArrayList<>();
    values.forEach((key, value) -> rows.add(MultiGauge.Row.of(Tags.of(label, key), value)));
    gauge.register(rows, true);
  }
}
