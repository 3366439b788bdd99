#!/usr/bin/env python3
"""B4, X3: a laptop that has lost data.db still shows its own edits.

While headquarters is down, it pushes a late edit of a corrected file, and then another row.
Trigger: its data.db is then deleted. In the control it stays.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.sync_processes import stop_server, try_sync

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, price INTEGER);
CREATE TABLE visit(id INTEGER PRIMARY KEY, note TEXT);
"""
MIGRATION_SQL = """
CREATE TABLE total(id INTEGER PRIMARY KEY, price INTEGER);
INSERT INTO total SELECT 1, sum(price) FROM job;
"""


def replace_file_without_headquarters(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("laptop")
    fleet.sync_device("laptop", "north")
    fleet.publish_migration(MIGRATION_SQL)
    wait_until(lambda: fleet.query_rows("north", VERSION_QUERY) == [(2,)], "north migrates")
    stop_server(fleet, "hq")
    for sql in "INSERT INTO job VALUES (1, 10)", "INSERT INTO visit VALUES (1, 'visited')":
        fleet.execute_sql("laptop", sql)
        try_sync(fleet, "laptop", "north")
    if not is_control:
        for path in (fleet.root / "laptop").glob("data.db*"):
            path.unlink()
    for _ in range(2):
        try_sync(fleet, "laptop", "north")
    check_equal(fleet.query_rows("laptop", "SELECT note FROM visit"), [("visited",)], "the laptop's visits")


run_scenario(replace_file_without_headquarters)
