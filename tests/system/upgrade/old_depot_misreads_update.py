#!/usr/bin/env python3
"""B2, B3, U1: a 0.4.0 depot that `raise-level --past` has skipped applies an UPDATE correctly, or holds it.

Headquarters inserts rows, and sets the note of each to 1,900 characters in the next batch.
Trigger: the feature level is 5, so that UPDATE names the row's latest DELETE. In the control the level stays at 4.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_true, get_previous_launcher, run_scenario, wait_until
from support.depot_links import poll_until
from support.sync_processes import stop_server

SCHEMA_SQL = "CREATE TABLE job(customer TEXT, note TEXT, id INTEGER PRIMARY KEY);"
NOTE = "n" * 1900
ROW_COUNT = 20
ROWS_SQL = "SELECT CAST(customer AS BLOB), length(note) FROM job"
SEQUENCE_SQL = "SELECT coalesce(max(sequence), 0) FROM _syncline_sealed"


def insert_and_update(fleet: Fleet) -> None:
    """Release 0.4.0 misreads an UPDATE as another one only within about 400 ms of the INSERT, so 20 rows try."""
    for key in range(ROW_COUNT):
        with fleet.open_database("hq") as connection:
            for sql in (
                f"INSERT INTO job VALUES ('Ana', '', {key})",
                f"UPDATE job SET note = '{NOTE}' WHERE id = {key}",
            ):
                sequence = connection.execute(SEQUENCE_SQL).fetchall()
                connection.execute(sql)
                wait_until(lambda: connection.execute(SEQUENCE_SQL).fetchall() > sequence, "hq seals the edit")


def update_past_old_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("south")
    stop_server(fleet, "hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    if not is_control:
        fleet.run_command("raise-level", "hq", "--past", "south")
    insert_and_update(fleet)
    fleet.add_devices("laptop")  # Meanwhile south receives the batches.
    old_rows = fleet.query_rows("south", ROWS_SQL)
    check_true(set(old_rows) <= {(b"Ana", 0), (b"Ana", len(NOTE))}, f"south shows {str(old_rows)[:200]} on 0.4.0")
    stop_server(fleet, "south")
    fleet.start_server("south")
    expected_rows = [(b"Ana", len(NOTE))] * ROW_COUNT
    is_merged = poll_until(lambda: fleet.query_rows("south", ROWS_SQL) == expected_rows, 60)
    check_true(is_merged, f"south shows {str(fleet.query_rows('south', ROWS_SQL))[:200]} after its upgrade")


run_scenario(update_past_old_depot)
