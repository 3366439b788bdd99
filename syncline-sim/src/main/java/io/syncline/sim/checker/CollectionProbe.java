package io.syncline.sim.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;

/** Records a site's collected time once per history period. Not thread-safe. */
final class CollectionProbe {
  private final RecordedSite site;
  private long dueMillis;

  CollectionProbe(RecordedSite site) {
    this.site = site;
  }

  void recordIfDue() throws IOException, InterruptedException {
    if (site.plan().historySeconds() == 0 || site.timeline().getTimeMillis() < dueMillis) {
      return;
    }
    Optional<String> time =
        site.runner()
            .tryQueryJson("status", site.directory(), "--json")
            .map(status -> status.path("collected_before_time"))
            .map(JsonNode::textValue);
    if (time.isPresent()) {
      site.log().appendEvent(new Event.Collection(Instant.parse(time.get()).toEpochMilli()));
    }
    dueMillis = site.timeline().getTimeMillis() + site.plan().historySeconds() * 1000L;
  }
}
