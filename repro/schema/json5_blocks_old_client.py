#!/usr/bin/env python3
"""CLIENT-1: a SQLite 3.40 client can read and update a row in which the bundled SQLite has stored JSON5.

The control stores standard JSON. Python's sqlite3 module must use SQLite 3.40.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, SetupError, check_equal, run_scenario

MIGRATION = "CREATE TABLE report(id INTEGER PRIMARY KEY, note TEXT, body TEXT, meter AS (body ->> 'meter'));"


def update_json5_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    try:
        fleet.publish_migration(MIGRATION)
    except SetupError as error:
        if "Fix:" in str(error):
            return  # A refusal with a fix keeps the promise.
        raise
    fleet.add_devices("a")
    body = '{"meter":7}' if is_control else '{"meter":7,}'
    fleet.run_command("sql", "hq", f"INSERT INTO report VALUES (1, NULL, '{body}')")
    fleet.sync_all()
    try:
        fleet.query_rows("a", "SELECT * FROM report")
        fleet.execute_sql("a", "UPDATE report SET note = 'checked'")
    except sqlite3.OperationalError as error:
        raise PromiseViolation(f"a's client fails on body={body}: {error}") from error
    fleet.sync_all()
    check_equal(fleet.query_rows("hq", "SELECT note FROM report"), [("checked",)], "hq's notes")


run_scenario(update_json5_row)
