#!/usr/bin/env python3
"""A2: the generated key of an insert into a local full-text table is its rowid, as in sqlite-jdbc.

The control inserts into an ordinary local table.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import start_application


def read_generated_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a")
    definition = "TABLE local_note(body)" if is_control else "VIRTUAL TABLE local_note USING fts5(body)"
    with start_application(fleet, "a") as call_application:
        call_application("connect", "main", "")
        call_application("execute", "main", f"CREATE {definition}")
        key = call_application("getGeneratedKey", "main", "INSERT INTO local_note(body) VALUES ('pump')", "rowid")
    check_equal([(int(key),)], fleet.query_rows("a", "SELECT rowid FROM local_note"), "the generated key")


run_scenario(read_generated_key)
