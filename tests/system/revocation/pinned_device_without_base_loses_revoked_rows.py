#!/usr/bin/env python3
"""P8: without a base, a pinned laptop is rebuilt at the fleet's version, and rejects writes until the user confirms it."""

import shutil
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, check_equal, check_open_promise, check_true, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server
from support.row_history import sync_until_note
from support.sync_processes import try_sync


def rebuild_without_base(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    initial_note = fleet.query_rows("hq", NOTE_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a")
    fleet.run_command("pin", "a", 1)
    stop_server(fleet, "hq")
    fleet.execute_sql("north", "UPDATE job SET note = 'only north' WHERE id = 1")
    sync_until_note(fleet, "a", "only north", "north")
    fleet.kill_server("north")
    fleet.execute_sql("a", "INSERT INTO job VALUES (9, 'unsent'); CREATE TABLE local_draft(note)")
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    fleet.publish_migration("ALTER TABLE job ADD price INTEGER;")
    if not is_control:
        shutil.rmtree(fleet.root / "hq/bases")

    wait_until(lambda: try_sync(fleet, "a").returncode == 0, "a syncs")

    check_equal(fleet.query_rows("a", NOTE_SQL), initial_note, "note of a")
    check_equal(fleet.get_status("a")["schema_version"], 1 if is_control else 2, "schema version of a")
    wait_until(lambda: fleet.query_rows("hq", "SELECT note FROM job WHERE id = 9") == [("unsent",)], "hq has job 9")
    if not is_control:
        check_true("pin of this site was raised" in try_sync(fleet, "a").stderr, "sync does not warn")
        for sql in "INSERT INTO job(note) VALUES ('x')", "UPDATE job SET note = 'x'", "DELETE FROM job":
            check_write_rejected(fleet, sql)
        fleet.execute_sql("a", "INSERT INTO local_draft VALUES ('x')")
        fleet.run_command("pin", "a", 2)
    fleet.execute_sql("a", "UPDATE job SET note = 'saved'")
    fleet.sync_device("a")
    wait_until(lambda: fleet.query_rows("hq", NOTE_SQL) == [("saved",)], "hq has the new note")


def check_write_rejected(fleet: Fleet, sql: str) -> None:
    try:
        fleet.execute_sql("a", sql)
    except sqlite3.IntegrityError as error:
        check_open_promise("syncline unpin" not in str(error), f"the pinned laptop rejects {sql=}")
        check_true("syncline unpin" in str(error), f"{sql=} failed without the remedy: {error}")
    else:
        raise PromiseViolation(f"{sql=} succeeded above the application's pin")


run_scenario(rebuild_without_base)
