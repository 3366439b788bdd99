#!/usr/bin/env python3
"""CLIENT-6: after cancel() and rollback(), the connection's other prepared statements can run again.

One of them has an open result during cancel(). The control closes that result first.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_class_path, run_scenario

JAVA_SOURCE = """
import java.sql.*;

public class StatementReuse {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0]);
        PreparedStatement query = connection.prepareStatement("SELECT id FROM job");
        Statement cancelled = connection.createStatement()) {
      connection.setAutoCommit(false);
      ResultSet rows = query.executeQuery();
      rows.next();
      if (Boolean.parseBoolean(arguments[1])) {
        rows.close();
      }
      cancelled.cancel();
      try {
        connection.rollback();
      } catch (SQLException e) {
        System.err.println("rollback: " + e.getMessage());
      }
      rows.close();
      connection.rollback();
      try (ResultSet repeatedRows = query.executeQuery()) {
        System.out.println(repeatedRows.next());
      } catch (SQLException e) {
        System.out.println(e.getMessage());
      }
    }
  }
}
"""


def reuse_prepared_statement(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY); INSERT INTO job VALUES (1), (2), (3)")
    fleet.add_devices("a")
    source_file = fleet.root / "StatementReuse.java"
    source_file.write_text(JAVA_SOURCE)
    arguments = [f"jdbc:syncline:{fleet.root / 'a'}", str(is_control)]
    output = subprocess.check_output(["java", "-cp", get_class_path(), source_file, *arguments], text=True, timeout=600)
    check_equal(output.strip(), "true", "result of the repeated query")


run_scenario(reuse_prepared_statement)
