#!/usr/bin/env python3
"""CLIENT-6, P6: after SQLite rolls back, ROLLBACK TO an inner savepoint does not resume auto-commit.

The inner savepoint has the outer one's name, as SQLite allows. In the control the names differ.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_class_path, run_scenario

JAVA_SOURCE = """
import java.sql.*;

public class StatementRunner {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      for (int index = 1; index < arguments.length; index++) {
        try (Statement statement = connection.createStatement()) {
          statement.execute(arguments[index]);
        } catch (SQLException e) {
          System.out.println(arguments[index] + ": " + e.getMessage());
        }
      }
    }
  }
}
"""


def continue_outer_savepoint(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE posting(id INTEGER PRIMARY KEY, amount INT)")
    fleet.add_devices("a", "b")
    inner_name = "inner_step" if is_control else "step"
    statements = [
        "SAVEPOINT step",
        "INSERT INTO posting VALUES (1, -100)",
        f"SAVEPOINT {inner_name}",
        "INSERT OR ROLLBACK INTO posting VALUES (1, 0)",
        f"ROLLBACK TO {inner_name}",
        "INSERT INTO posting VALUES (2, 100)",
        "RELEASE step",
    ]
    source_file = fleet.root / "StatementRunner.java"
    source_file.write_text(JAVA_SOURCE)
    url = f"jdbc:syncline:{fleet.root / 'a'}"
    subprocess.run(["java", "-cp", get_class_path(), source_file, url, *statements], check=True, timeout=600)
    fleet.sync_all()
    check_equal(fleet.query_rows("b", "SELECT * FROM posting"), [], "rows of the rolled-back transaction at b")


run_scenario(continue_outer_savepoint)
