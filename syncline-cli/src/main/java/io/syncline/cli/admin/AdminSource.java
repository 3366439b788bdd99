package io.syncline.cli.admin;

import io.syncline.cli.output.Report;

/** The state that the admin server publishes. Implementations are thread-safe. */
public interface AdminSource {
  /** Returns whether the depot serves devices. */
  boolean isReady();

  /** Returns the metrics in the Prometheus text format. */
  String scrapeMetrics();

  /** Returns everything that the page shows. */
  Report createFleetReport(DeviceQuery query);
}
