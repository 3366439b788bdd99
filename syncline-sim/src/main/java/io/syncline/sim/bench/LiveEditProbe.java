package io.syncline.sim.bench;

import io.syncline.sim.bench.workload.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntPredicate;

/** Commits ten edits a second at one site, and times until a query at another returns each. */
final class LiveEditProbe {
  /** Above the ids of any {@link ProbeWriter} at the target site. */
  private static final long FIRST_ID = 1_000_000_000;

  private static final long POLL_NANOS = 250_000;

  private record Commit(long id, long nanos) {}

  private final Queue<Commit> pendingCommits = new ConcurrentLinkedQueue<>();
  private final ProbeWriter writer;
  private final Path targetFile;

  LiveEditProbe(Path sourceFile, Path targetFile) throws SQLException {
    this.targetFile = targetFile;
    writer =
        new ProbeWriter(
            SqlClient.open(sourceFile, "synchronous=FULL"),
            FIRST_ID,
            id -> pendingCommits.add(new Commit(id, System.nanoTime())));
  }

  /**
   * Returns the delays in seconds, once {@code isDone} accepts the number of visible edits. An edit
   * that is not visible by then counts with its age.
   */
  List<Double> measureUntil(IntPredicate isDone) throws Exception {
    List<Double> delays = new ArrayList<>();
    try (SqlClient target = SqlClient.open(targetFile)) {
      while (!isDone.test(delays.size())) {
        Commit commit = pendingCommits.peek();
        if (commit != null
            && target.queryLong("SELECT count(*) FROM latency_probe WHERE id = ?", commit.id())
                == 1) {
          delays.add(Timer.getSecondsSince(pendingCommits.remove().nanos()));
        } else {
          Timer.sleepUntil(System.nanoTime() + POLL_NANOS);
        }
      }
      pendingCommits.forEach(commit -> delays.add(Timer.getSecondsSince(commit.nanos())));
    } finally {
      writer.stop();
    }
    return delays;
  }
}
