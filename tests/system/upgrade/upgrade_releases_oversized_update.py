#!/usr/bin/env python3
"""UPGRADE-1, P7, P9: a laptop that an oversized UPDATE stopped under 0.2.0 sends its other edits, and reports it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA_SQL = "CREATE TABLE document(body TEXT PRIMARY KEY, rendering BLOB); CREATE TABLE job(id INTEGER PRIMARY KEY);"


def upgrade_stopped_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    for sql in (
        f"INSERT INTO document VALUES (printf('%.*c', {9 if is_control else 9_000_000}, 'k'), NULL)",
        "UPDATE document SET rendering = zeroblob(33000000)",
        "INSERT INTO job VALUES (1)",
    ):
        fleet.run_command("sql", "a", sql)
    fleet.run_command("sync", "a", expected_code=0 if is_control else 1)
    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    for job_id in (2, 3):
        fleet.execute_sql("a", f"INSERT INTO job VALUES ({job_id})")
        fleet.run_command("sync", "a", expected_code=None)
    fleet.sync_device("b")
    check_equal(fleet.query_rows("b", "SELECT id FROM job"), [(1,), (2,), (3,)], "jobs at b")
    status = fleet.run_command("status", "a", expected_code=None)
    check_equal("table document exceeded" in status.stdout + status.stderr, not is_control, "warning in status")
    fleet.execute_sql("a", "DELETE FROM document")
    fleet.sync_all()
    fleet.check_all_devices("SELECT count(*) FROM document", [(0,)])


run_scenario(upgrade_stopped_laptop)
