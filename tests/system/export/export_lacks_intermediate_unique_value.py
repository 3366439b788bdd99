#!/usr/bin/env python3
"""OPS-12: the script of 'export' runs on the restored site, whose rows the exported edits started from.

Trigger: a laptop updates a UNIQUE value of a new row twice, and headquarters reuses the original value in between.
The control omits the second update.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario, wait_until
from support.recovery import run_sql_file, stop_server

PENDING_SQL = "SELECT pending_edit_count FROM syncline_status"
DRIVER_SQL = "SELECT driver FROM truck ORDER BY id"


def export_reused_value(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE truck(id INTEGER PRIMARY KEY, driver TEXT UNIQUE)")
    fleet.add_devices("laptop")
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup")
    for key, driver in (1, "ben"), (2, "ben" if is_control else "eva"):
        fleet.execute_sql(HEADQUARTERS, f"INSERT INTO truck VALUES ({key}, 'ana')")
        wait_until(lambda: fleet.query_rows(HEADQUARTERS, PENDING_SQL) == [(0,)], "pending_edit_count=0")
        fleet.sync_device("laptop")
        fleet.execute_sql("laptop", f"UPDATE truck SET driver = '{driver}' WHERE id = 1 AND driver <> '{driver}'")
        fleet.sync_device("laptop")
        wait_until(lambda: (driver,) in fleet.query_rows(HEADQUARTERS, DRIVER_SQL), f"headquarters has driver={driver}")
    fleet.publish_migration("CREATE TABLE route(id INTEGER PRIMARY KEY);")
    stop_server(fleet, HEADQUARTERS)
    fleet.execute_sql(HEADQUARTERS, "INSERT INTO truck VALUES (3, 'unsent')")

    fleet.run_command("restore", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.run_command("export", "hq/replaced-1", fleet.root / "unsent.sql")
    result = run_sql_file(fleet, HEADQUARTERS, fleet.root / "unsent.sql")
    rows = fleet.query_rows(HEADQUARTERS, "SELECT driver FROM truck WHERE id = 3")
    check_equal(rows, [("unsent",)], f"truck 3 after the script (stderr={result.stderr!r})")


run_scenario(export_reused_value)
