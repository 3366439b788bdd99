#!/usr/bin/env python3
"""SYNC-5, MERGE-6: a snapshot load fires no local DELETE trigger for a row that no site deleted.

A local trigger removes the drafts of deleted jobs. During the load, the application saves jobs with INSERT OR REPLACE,
which by default fires no DELETE trigger. The control makes the same saves during a sync without a snapshot.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.page_writer import (
    PHOTO_TABLE_SQL,
    check_snapshot_loaded,
    create_snapshot_backlog,
    format_series,
    start_sync,
)

ROW_COUNT = 5000


def replace_during_load(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"""
        CREATE TABLE job(uuid TEXT PRIMARY KEY, state TEXT); {PHOTO_TABLE_SQL}
        {format_series(ROW_COUNT)} INSERT INTO job SELECT 'job-' || i, 'new' FROM series;"""
    )
    fleet.add_devices("a", "b")
    fleet.execute_sql(
        "b",
        """
        CREATE TABLE local_draft(job_uuid TEXT PRIMARY KEY, body TEXT);
        CREATE TRIGGER local_draft_cleanup AFTER DELETE ON job BEGIN DELETE FROM local_draft WHERE job_uuid = old.uuid; END;
        INSERT INTO local_draft SELECT uuid, 'unsent report' FROM job;""",
    )
    if not is_control:
        create_snapshot_backlog(fleet, "a")
    with fleet.open_database("b") as connection, start_sync(fleet, "b") as process:
        for number in range(1, ROW_COUNT + 1):
            connection.execute("INSERT OR REPLACE INTO job VALUES (?, 'started')", [f"job-{number}"])
            time.sleep(0.01)
            if process.poll() is not None:
                break
        output = process.communicate(timeout=100)[0]
    print(output)
    check_equal(
        fleet.query_rows("b", "SELECT (SELECT count(*) FROM job), (SELECT count(*) FROM local_draft)"),
        [(ROW_COUNT, ROW_COUNT)],
        f"jobs and drafts after a sync with exit code {process.returncode}",
    )
    # Saves to a table with a local trigger abort each load that they meet, after which sync pulls the log.
    is_load_aborted = "both the snapshot and another connection changed table job" in (fleet.root / "b.log").read_text()
    if not is_control and not is_load_aborted:
        check_snapshot_loaded(output)


run_scenario(replace_during_load)
