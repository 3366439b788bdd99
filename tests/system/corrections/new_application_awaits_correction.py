#!/usr/bin/env python3
"""An application that needs the new schema version opens with `sync=true`, and shows the laptop's offline row.

The trigger is a late row, which makes the migration wait for its correction. In the control that row is pushed first.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_class_path, run_scenario, wait_until

MIGRATION_SQL = """
CREATE TABLE new_job(id INTEGER PRIMARY KEY, code TEXT);
INSERT INTO new_job(code) SELECT code FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""
SOURCE = """
import java.sql.*;

public class CountJobs {
  public static void main(String[] args) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + args[0])) {
      ResultSet rows = connection.createStatement().executeQuery("SELECT count(id) FROM job");
      rows.next();
      System.out.println(rows.getLong(1));
    } catch (SQLException e) {
      System.out.println(e.getMessage().contains("late edits") ? "waiting" : e.getMessage());
    }
  }
}
"""


def open_new_application(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(code TEXT PRIMARY KEY); INSERT INTO job VALUES ('J1');")
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "INSERT INTO job VALUES ('J2')")
    if is_control:
        fleet.sync_device("laptop")
        wait_until(lambda: fleet.query_rows("hq", "SELECT count(*) FROM job") == [(2,)], "hq has the row")
    fleet.publish_migration(MIGRATION_SQL)
    source_file = fleet.root / "CountJobs.java"
    source_file.write_text(SOURCE)
    command = ["java", "-cp", get_class_path(), source_file, f"{fleet.root / 'laptop'}?schemaVersion=2&sync=true"]
    outputs = []

    def has_opened() -> bool:
        outputs.append(subprocess.check_output(command, text=True, timeout=180).strip())
        return outputs[-1] != "waiting"

    wait_until(has_opened, "the application opens", 300)
    print(outputs)
    check_equal(outputs[-1], "2", "the row count at the first successful open")


run_scenario(open_new_application)
