#!/usr/bin/env python3
"""X5, C1: a merged duplicate in an abandoned directory does not prevent the recovery of its unrelated edits.

Trigger: Ana and Ben insert the same UNIQUE code, and headquarters merges both. Its own invoice is then exported with
`--missing-from` a restored headquarters, as in step 4 of the fork procedure. In the control the codes differ.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until
from support.recovery import run_sql_file, stop_server

SCHEMA_SQL = "CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT UNIQUE); CREATE TABLE invoice(id INTEGER PRIMARY KEY)"


def export_merged_duplicate(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    backup_file = fleet.root / "hq.backup"
    fleet.run_command("backup", HEADQUARTERS, backup_file)
    fleet.execute_sql(HEADQUARTERS, "INSERT INTO invoice VALUES (7)")
    fleet.execute_sql("ana", "INSERT INTO part VALUES (1, 'A')")
    fleet.execute_sql("ben", f"INSERT INTO part VALUES (2, '{'B' if is_control else 'A'}')")
    for site in fleet.devices:
        fleet.sync_device(site)
    wait_until(lambda: fleet.query_rows(HEADQUARTERS, "SELECT count(*) FROM part") == [(2,)], "headquarters merges")

    stop_server(fleet, HEADQUARTERS)
    (fleet.root / HEADQUARTERS).rename(fleet.root / "old-hq")
    fleet.run_command("restore", HEADQUARTERS, backup_file)
    script_file = fleet.root / "edits.sql"
    fleet.run_command("export", "old-hq", script_file, "--missing-from", fleet.root / HEADQUARTERS)
    result = run_sql_file(fleet, HEADQUARTERS, script_file)
    check_equal(fleet.query_rows(HEADQUARTERS, "SELECT id FROM invoice"), [(7,)], f"invoices, stderr={result.stderr!r}")


run_scenario(export_merged_duplicate)
