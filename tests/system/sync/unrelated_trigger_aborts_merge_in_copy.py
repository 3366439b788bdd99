#!/usr/bin/env python3
"""A8: a client keeps saving jobs while `sync` merges a very large transaction of photos, which have no local trigger.

Trigger: the saved table has a local trigger, as for a search index or a change log.
"""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario
from support.sync_processes import format_series

PHOTO_COUNT = 80
PHOTO_BYTES = 3_000_000
SCHEMA_SQL = "CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB); CREATE TABLE job(id INTEGER PRIMARY KEY)"
LOCAL_SQL = """
CREATE TABLE local_new_job(id INTEGER);
CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN INSERT INTO local_new_job VALUES (new.id); END;
"""


def save_during_merge(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    if not is_control:
        fleet.execute_sql("ben", LOCAL_SQL)
    fleet.sync_device("ben")
    fleet.execute_sql(
        "ana", f"{format_series(PHOTO_COUNT)} INSERT INTO photo SELECT value, zeroblob({PHOTO_BYTES}) FROM series"
    )
    fleet.sync_device("ana")
    shutil.rmtree(fleet.root / "ana")

    max_wait_s = 0.0
    sync_start_time = time.monotonic()
    with ThreadPoolExecutor(1) as executor, fleet.open_database("ben") as connection:
        sync = executor.submit(fleet.run_command, "sync", "ben")
        while not sync.done():
            start_time = time.monotonic()
            connection.execute("INSERT INTO job DEFAULT VALUES")
            max_wait_s = max(max_wait_s, time.monotonic() - start_time)
            time.sleep(0.02)
    abort_count = sync.result().stderr.count("merge outside the write lock")
    summary = f"{abort_count=} {max_wait_s=:.1f} sync_duration_s={time.monotonic() - sync_start_time:.1f}"
    print(summary)
    check_equal(fleet.query_rows("ben", "SELECT count(*) FROM photo"), [(PHOTO_COUNT,)], "photos at site=ben")
    check_true(abort_count < 3, f"every merge in a copy was aborted, so the photos merged under the lock: {summary}")


run_scenario(save_during_merge)
