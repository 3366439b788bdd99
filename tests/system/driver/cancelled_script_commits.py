#!/usr/bin/env python3
"""CLIENT-5: cancel() stops a script whose BEGIN IMMEDIATE waits for the write lock."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, get_class_path, run_scenario

JAVA_SOURCE = """
import java.sql.*;
import java.util.concurrent.*;

/**
 * Cancels a DELETE that waits for the write lock, and releases the lock one second later. Arguments:
 * a JDBC URL and the SQL.
 */
public class CancelWrite {
  public static void main(String[] arguments) throws Exception {
    try (Connection holder = DriverManager.getConnection(arguments[0]);
        Connection connection = DriverManager.getConnection(arguments[0]);
        Statement lock = holder.createStatement();
        Statement delete = connection.createStatement()) {
      lock.execute("BEGIN IMMEDIATE");
      FutureTask<Integer> task = new FutureTask<>(() -> delete.executeUpdate(arguments[1]));
      new Thread(task).start();
      Thread.sleep(1000);
      delete.cancel();
      Thread.sleep(1000);
      lock.execute("COMMIT");
      try {
        System.out.println("deleted_count=" + task.get());
      } catch (ExecutionException e) {
        System.out.println("error=" + e.getCause());
      }
    }
  }
}
"""


def cancel_script(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY); INSERT INTO job VALUES (1)")
    fleet.add_devices("a", "b")
    source_file = fleet.root / "CancelWrite.java"
    source_file.write_text(JAVA_SOURCE)
    sql = "DELETE FROM job" if is_control else "BEGIN IMMEDIATE; DELETE FROM job; COMMIT"
    url = f"jdbc:syncline:{fleet.root / 'a'}"
    subprocess.run(["java", "-cp", get_class_path(), source_file, url, sql], check=True, timeout=300)
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM job", [(1,)])


run_scenario(cancel_script)
