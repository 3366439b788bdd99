#!/usr/bin/env python3
"""Limit: SQLite stores no checksum of a row, so a running depot can give a damaged value to a laptop.

Plain SQLite serves and copies such a value too. The next comparison reports it, and lists both values.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import enroll_site, execute_without_triggers, wait_for_full_comparison
from fleet import Fleet, check_equal, check_open_promise, check_true, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL


def check_plain_sqlite_serves_damage(fleet: Fleet) -> None:
    path = fleet.root / "base.db"
    path.write_bytes(b"oew".join(path.read_bytes().rsplit(b"new", 1)))
    with contextlib.closing(sqlite3.connect(path)) as connection:
        outcome = [connection.execute(sql).fetchall() for sql in (NOTE_SQL, "PRAGMA integrity_check")]
    check_equal(outcome, [[("oew",)], [("ok",)]], "note and integrity check of plain SQLite")


def join_from_running_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    check_plain_sqlite_serves_damage(fleet)
    fleet.add_depot("north")
    wait_for_full_comparison(fleet, "north")
    if not is_control:  # The trigger, in place of a flipped bit.
        execute_without_triggers(fleet, "north", "UPDATE job SET note = 'oew' WHERE id = 1")
    fleet.run_command("join", "a", "--credentials", enroll_site(fleet, "a", "device", "north"))
    check_open_promise(fleet.query_rows("a", NOTE_SQL) == [("new",)], "the laptop has joined with the damaged value")
    for site in "a", "north":
        if fleet.query_rows(site, NOTE_SQL) != [("new",)]:
            arguments = "compare", site, "--depot", fleet.addresses["hq"]
            check_equal(
                fleet.run_command(*arguments, expected_code=None).returncode, 1, f"exit code of compare at {site}"
            )
            differences = str(fleet.query_rows(site, "SELECT * FROM syncline_differences"))
            check_true("oew" in differences and "new" in differences, f"{site} lists differences={differences}")
            fleet.run_command(*arguments, "--keep", "depot")
        check_equal(fleet.query_rows(site, NOTE_SQL), [("new",)], f"note at {site}")


run_scenario(join_from_running_depot)
