#!/usr/bin/env python3
"""A laptop that replaces its lost data.db at a depot with pending migrations reaches the fleet's version (X3, B3, P7).

The laptop has joined at version 3, which recodes a column that version 2 has filled. The depot north has a late edit,
and waits on version 1 while headquarters is down. Trigger: the laptop downloads its file there during that wait.
In the control it does so afterwards.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import VERSION_QUERY
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'seed');"
COPY_SQL = """
CREATE TABLE job_note(job_id INTEGER PRIMARY KEY, body TEXT);
INSERT INTO job_note(job_id, body) SELECT id, note FROM job;
"""


def count_known_addresses(fleet: Fleet, site: str) -> int:
    with contextlib.closing(sqlite3.connect(fleet.root / site / "control.db", timeout=60)) as connection:
        return connection.execute("SELECT count(DISTINCT subject) FROM records WHERE kind = 'ADDRESS'").fetchone()[0]


def replace_file_at_north(fleet: Fleet) -> None:
    for path in (fleet.root / "ana").glob("data.db*"):
        path.unlink()
    fleet.run_command("sync", "ana", "--depot", fleet.addresses["north"], expected_code=None)


def lose_file_at_waiting_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_depot("south")
    wait_until(lambda: count_known_addresses(fleet, "north") == 3, "north learns the address of south")
    fleet.kill_server("north")
    fleet.execute_sql("north", "UPDATE job SET note = 'late'")
    fleet.publish_migration(COPY_SQL)
    fleet.publish_migration("UPDATE job_note SET body = upper(body);")
    wait_until(lambda: fleet.query_rows("south", VERSION_QUERY) == [(3,)], "south migrates")
    fleet.add_devices("ana")
    fleet.sync_device("ana")
    fleet.kill_server(HEADQUARTERS)
    fleet.start_server("north")
    wait_until(lambda: fleet.get_status("north")["migration_wait"] is not None, "north waits for its correction")
    if not is_control:
        replace_file_at_north(fleet)
    fleet.start_server(HEADQUARTERS)
    wait_until(lambda: fleet.query_rows("north", VERSION_QUERY) == [(3,)], "north migrates")
    if is_control:
        replace_file_at_north(fleet)
    for depot in ["north", "south", HEADQUARTERS] * 2:
        result = fleet.run_command("sync", "ana", "--depot", fleet.addresses[depot], expected_code=None)
    outcome = (result.returncode, fleet.query_rows("ana", VERSION_QUERY))
    check_equal(outcome, (0, [(3,)]), f"exit code and version after six syncs ({result.stderr})")


run_scenario(lose_file_at_waiting_depot)
