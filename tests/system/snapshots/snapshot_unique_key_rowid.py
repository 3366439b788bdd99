#!/usr/bin/env python3
"""MERGE-9, SYNC-5: a row saved during a snapshot load keeps its rowid, in a table whose key is NOT NULL UNIQUE.

The application inserts a row, and later updates it by last_insert_rowid(). The control declares PRIMARY KEY.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, run_scenario
from support.page_writer import (
    PHOTO_TABLE_SQL,
    check_snapshot_loaded,
    create_snapshot_backlog,
    format_series,
    start_sync,
)


def update_by_rowid(fleet: Fleet, is_control: bool) -> None:
    key_clause = "PRIMARY KEY" if is_control else "UNIQUE"
    fleet.start_headquarters(f"CREATE TABLE meter(serial TEXT NOT NULL {key_clause}, reading INT); {PHOTO_TABLE_SQL}")
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", f"{format_series(10)} INSERT INTO meter SELECT 'a-' || i, 0 FROM series")
    create_snapshot_backlog(fleet, "a")
    with fleet.open_database("b") as connection, start_sync(fleet, "b") as process:
        while not any((fleet.root / "b/snapshots").glob("*")):  # From then on the snapshot lacks every new edit.
            if process.poll() is not None:
                raise SetupError("the sync ended before a download was seen")
            time.sleep(0.002)
        rowid = connection.execute("INSERT INTO meter VALUES ('b-1', 0)").lastrowid
        check_snapshot_loaded(process.communicate(timeout=100)[0])
        connection.execute("UPDATE meter SET reading = 77 WHERE rowid = ?", [rowid])
    fleet.sync_all()
    fleet.check_all_devices("SELECT serial FROM meter WHERE reading = 77", [("b-1",)])


run_scenario(update_by_rowid)
