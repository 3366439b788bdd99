#!/usr/bin/env python3
"""SYNC-5, B4: rows that an application commits to a local FTS5 table during a snapshot load stay.

A trigger indexes jobs in local_search, and the application adds its own documents directly. The control has no trigger.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.page_writer import PHOTO_TABLE_SQL, check_snapshot_loaded, create_snapshot_backlog, start_sync


def insert_documents(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(f"CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT); {PHOTO_TABLE_SQL}")
    fleet.add_devices("a", "b")
    fleet.execute_sql("b", "CREATE VIRTUAL TABLE local_search USING fts5(body)")
    if not is_control:
        fleet.execute_sql(
            "b",
            """CREATE TRIGGER local_search_insert AFTER INSERT ON job BEGIN
                                    INSERT INTO local_search(rowid, body) VALUES (new.id, new.notes); END""",
        )
    create_snapshot_backlog(fleet, "a")
    commit_count = 0
    with fleet.open_database("b") as connection, start_sync(fleet, "b") as process:
        connection.execute("PRAGMA synchronous = FULL")
        while process.poll() is None and commit_count < 10000:
            commit_count += 1
            connection.execute("INSERT INTO local_search(rowid, body) VALUES (?, 'private note')", [-commit_count])
            time.sleep(0.01)
        output = process.communicate(timeout=100)[0]
    print(output)
    check_equal(
        fleet.query_rows("b", "SELECT count(*) FROM local_search"),
        [(commit_count,)],
        f"committed documents after a sync with exit code {process.returncode}",
    )
    check_snapshot_loaded(output)


run_scenario(insert_documents)
