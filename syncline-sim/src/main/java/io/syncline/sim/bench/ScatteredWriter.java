package io.syncline.sim.bench;

import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.Edit;
import io.syncline.sim.bench.workload.EditMix;
import io.syncline.sim.bench.workload.RowStatement;
import io.syncline.sim.bench.workload.SqlClient;
import io.syncline.sim.bench.workload.Workload;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/**
 * A plain client whose saves insert rows into the workload's tables, and delete those of the
 * previous save. It leaves the contents unchanged. A latency counts from when the save was due.
 */
final class ScatteredWriter implements AutoCloseable {
  private static final int SITE_ID = 100;
  private static final int EDIT_COUNT = 2_000;
  private static final int ROWS_PER_SAVE = 4;

  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final FutureTask<Latencies> task;

  ScatteredWriter(Workload workload, Path file, double savesPerSecond) {
    List<Edit> inserts =
        workload
            .generateEdits(
                new Author(SITE_ID, Workload.LATEST_VERSION, EDIT_COUNT, EditMix.BALANCED))
            .stream()
            .filter(edit -> edit.kind() == Edit.Kind.INSERT)
            .toList();
    task =
        new FutureTask<>(
            () ->
                savesPerSecond == 0
                    ? new Latencies()
                    : saveUntilStopped(inserts, file, Math.round(1e9 / savesPerSecond)));
    new Thread(task, "scattered-writer").start();
  }

  Latencies stop() throws Exception {
    close();
    return task.get();
  }

  private Latencies saveUntilStopped(List<Edit> inserts, Path file, long intervalNanos)
      throws SQLException, InterruptedException {
    Latencies latencies = new Latencies();
    try (SqlClient client = SqlClient.open(file, "synchronous=FULL")) {
      List<RowStatement> deletes = List.of();
      int insertIndex = 0;
      for (long dueNanos = System.nanoTime();
          !stopSignal.await(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
          dueNanos += intervalNanos) {
        List<RowStatement> statements = new ArrayList<>(deletes);
        deletes = new ArrayList<>();
        while (deletes.size() < ROWS_PER_SAVE) {
          Edit insert = inserts.get(insertIndex++ % inserts.size());
          statements.add(RowStatement.of(insert));
          deletes.add(RowStatement.ofDelete(insert));
        }
        client.commit(statements);
        latencies.recordSeconds(Timer.getSecondsSince(dueNanos));
      }
      client.commit(deletes);
    }
    return latencies;
  }

  @Override
  public void close() {
    stopSignal.countDown();
  }
}
