#!/usr/bin/env python3
"""CLIENT-9: onChange reports a snapshot that commits, also if stopSync() is called during its load."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, run_scenario

SOURCE = """
import io.syncline.jdbc.*;
import io.syncline.sync.device.SyncProgress;
import java.nio.file.Path;
import java.util.concurrent.*;

public class CachedRevision {
  static volatile long cachedRevision;

  static long readRevision(Syncline site) {
    try (var connection = site.openConnection();
        var rows = connection.createStatement().executeQuery("SELECT max(revision) FROM photo")) {
      rows.next();
      return rows.getLong(1);
    } catch (java.sql.SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Only times the call of stopSync(). */
  static boolean isLoadingSnapshot() {
    return Thread.getAllStackTraces().values().stream().flatMap(java.util.Arrays::stream)
        .anyMatch(frame -> frame.getClassName().endsWith(".SnapshotLoader"));
  }

  public static void main(String[] args) throws Exception {
    try (Syncline site = Syncline.open(Path.of(args[0]))) {
      CompletableFuture<Boolean> download = new CompletableFuture<>();
      site.addListener(new SiteListener() {
        @Override public void onChange(ChangeSet changes) {
          cachedRevision = readRevision(site);
        }
        @Override public void onProgress(SyncProgress progress) {
          if (progress.phase() == SyncProgress.Phase.SNAPSHOT) download.complete(true);
        }
      });
      site.startSync();
      download.get(60, TimeUnit.SECONDS);
      if (Boolean.parseBoolean(args[1])) {
        while (!isLoadingSnapshot()) Thread.sleep(1);
        site.stopSync();
        site.startSync();
      }
      site.syncOnce().get();
      Thread.sleep(3000);
      System.out.println(cachedRevision + " " + readRevision(site));
    }
  }
}
"""


def stop_during_load(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE photo(id INTEGER PRIMARY KEY, revision INTEGER, image BLOB);"
        "INSERT INTO photo VALUES (1, 0, NULL), (2, 0, NULL), (3, 0, NULL);"
    )
    fleet.add_devices("reader", "author")
    for revision in range(1, 9):  # A backlog of 24 MB for a table of 3 MB, so the reader gets a snapshot.
        fleet.execute_sql("author", f"UPDATE photo SET revision = {revision}, image = randomblob(1000000)")
        fleet.sync_device("author")
    fleet.sync_device("author")
    source_file = fleet.root / "CachedRevision.java"
    source_file.write_text(SOURCE)
    command = [
        "java",
        "-cp",
        f"{LAUNCHER.resolve().parent}/build/runtime/lib/*",
        source_file,
        fleet.root / "reader",
        str(not is_control),
    ]
    revisions = subprocess.check_output(command, text=True, timeout=120).split()
    check_equal(revisions, ["8", "8"], "the cached and the stored revision")


run_scenario(stop_during_load)
