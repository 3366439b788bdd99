#!/usr/bin/env python3
"""SYNC-5, MERGE-9: a snapshot catch-up keeps the hidden rowids of a table in which it changes no row.

docs/application-guide.md allows a change only for a heavily edited table. The laptop has a local table that refers to
meters by rowid. The control catches up from the log.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.large_data import PHOTO_TABLE_SQL, create_snapshot_backlog, format_series, sync_from_snapshot


def load_snapshot_of_unchanged_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"""CREATE TABLE meter(serial TEXT PRIMARY KEY, reading INT); {PHOTO_TABLE_SQL}
        {format_series(5_000)} INSERT INTO meter SELECT 'm-' || i, 0 FROM series"""
    )
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "INSERT INTO meter VALUES ('a-1', 0)")
    fleet.execute_sql(
        "b",
        """CREATE TABLE local_bookmark(meter_rowid INT);
        INSERT INTO meter VALUES ('b-1', 0); INSERT INTO local_bookmark VALUES (last_insert_rowid())""",
    )
    fleet.sync_device("a")
    fleet.sync_all()
    if is_control:
        fleet.execute_sql("a", "INSERT INTO photo VALUES (1, randomblob(100000))")
        fleet.sync_all()
    else:
        create_snapshot_backlog(fleet, "a")
        sync_from_snapshot(fleet, "b")
    sql = "SELECT serial FROM local_bookmark JOIN meter ON meter.rowid = meter_rowid"
    check_equal(fleet.query_rows("b", sql), [("b-1",)], f"b: {sql}")


run_scenario(load_snapshot_of_unchanged_table)
