#!/usr/bin/env python3
"""OPS-12: the script of 'export' runs on the restored site, whose rows the exported edits started from.

Trigger: headquarters inserts a row and then frees a UNIQUE value, which a laptop gives to the new row. The laptop also
swaps the values of two new rows, and headquarters reuses a replaced one. In the control it takes an unused value.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario, wait_until
from support.recovery import run_sql_file, stop_server

SCHEMA_SQL = "CREATE TABLE truck(id INTEGER PRIMARY KEY, driver TEXT UNIQUE); INSERT INTO truck VALUES (1, 'ana');"
PENDING_SQL = "SELECT pending_edit_count FROM syncline_status"
DRIVER_SQL = "SELECT driver FROM truck WHERE id = 2"


def export_superseded_insert(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup")
    insert_sql = "INSERT INTO truck VALUES (2, 'unsent'), (4, 'ida'), (5, 'max')"
    for sql in insert_sql, "UPDATE truck SET driver = 'ben' WHERE id = 1":
        fleet.execute_sql(HEADQUARTERS, sql)
        wait_until(lambda: fleet.query_rows(HEADQUARTERS, PENDING_SQL) == [(0,)], "pending_edit_count=0")
    fleet.sync_device("laptop")
    driver = "eva" if is_control else "ana"
    for key, value in (4, "temporary"), (5, "ida"), (4, "max"):
        fleet.execute_sql("laptop", f"UPDATE truck SET driver = '{value}' WHERE id = {key}")
    fleet.execute_sql("laptop", f"UPDATE truck SET driver = '{driver}' WHERE id = 2")
    fleet.sync_device("laptop")
    wait_until(lambda: fleet.query_rows(HEADQUARTERS, DRIVER_SQL) == [(driver,)], f"headquarters has driver={driver}")
    fleet.publish_migration("CREATE TABLE route(id INTEGER PRIMARY KEY);")
    stop_server(fleet, HEADQUARTERS)
    fleet.execute_sql(HEADQUARTERS, "INSERT INTO truck VALUES (3, 'unsent')")

    fleet.run_command("restore", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.run_command("export", "hq/replaced-1", fleet.root / "unsent.sql")
    result = run_sql_file(fleet, HEADQUARTERS, fleet.root / "unsent.sql")
    rows = fleet.query_rows(HEADQUARTERS, "SELECT driver FROM truck ORDER BY id")
    check_equal(rows, [("ben",), (driver,), ("unsent",), ("max",), ("ida",)], f"drivers (stderr={result.stderr!r})")


run_scenario(export_superseded_insert)
