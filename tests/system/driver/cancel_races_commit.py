#!/usr/bin/env python3
"""CLIENT-2, CLIENT-5: an auto-commit INSERT that cancel() made fail is never committed.

Another result of the connection is open during each INSERT. The control never cancels.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_class_path, run_scenario

JAVA_SOURCE = """
import java.sql.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

public class CancelRace {
  public static void main(String[] arguments) throws Exception {
    boolean isCancelling = Boolean.parseBoolean(arguments[1]);
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      for (int id = 1; id <= 3000; id++) {
        try (Statement query = connection.createStatement();
            PreparedStatement insert = connection.prepareStatement("INSERT INTO job VALUES (" + id + ")")) {
          if (Boolean.parseBoolean(arguments[2])) {
            query.executeQuery("SELECT 1 UNION ALL SELECT 2").next();
          }
          FutureTask<Object> cancellation = new FutureTask<>(() -> {
            LockSupport.parkNanos(ThreadLocalRandom.current().nextInt(300_000));
            if (isCancelling) {
              insert.cancel();
            }
            return null;
          });
          new Thread(cancellation).start();
          try {
            insert.executeUpdate();
            System.out.println(id + " ok");
          } catch (SQLException e) {
            System.out.println(id + " " + e.getMessage());
          }
          cancellation.get();
          query.close();
        }
      }
    }
  }
}
"""


def cancel_inserts(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a", "b")
    source_file = fleet.root / "CancelRace.java"
    source_file.write_text(JAVA_SOURCE)
    arguments = [f"jdbc:syncline:{fleet.root / 'a'}", str(not is_control), str("--no-open-query" not in sys.argv)]
    output = subprocess.check_output(["java", "-cp", get_class_path(), source_file, *arguments], text=True, timeout=600)
    outcomes = dict(line.split(" ", 1) for line in output.splitlines())
    fleet.sync_all()
    stored_ids = {str(row[0]) for row in fleet.query_rows("b", "SELECT id FROM job")}
    mismatches = [(key, outcome) for key, outcome in outcomes.items() if (outcome == "ok") != (key in stored_ids)]
    print("failure_count", sum(outcome != "ok" for outcome in outcomes.values()), {entry[1] for entry in mismatches})
    check_equal(len(mismatches), 0, f"outcomes that contradict the rows at b, such as {mismatches[:2]}")


run_scenario(cancel_inserts)
