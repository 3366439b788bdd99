package io.syncline.cli.admin;

import io.syncline.cli.output.Report;
import java.util.Optional;

/** The state that the admin server publishes. Implementations are thread-safe. */
public interface AdminSource {
  /** Returns why the depot does not serve devices, or empty if it does. */
  Optional<String> findUnreadyReason();

  /** Returns the metrics in the Prometheus text format. */
  String scrapeMetrics();

  /** Returns everything that the page shows. */
  Report createFleetReport();
}
