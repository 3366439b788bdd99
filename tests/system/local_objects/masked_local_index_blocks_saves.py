#!/usr/bin/env python3
"""A8: a save proceeds during a merge of 2,000 edits whose local trigger finds its row through an index.

Trigger: the index of the local table is on a JSON path, which has only integers. The control indexes a column.
"""

import sqlite3
import subprocess
import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until

BUSY_TIMEOUT_MS = 15_000
SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, document TEXT);
CREATE TABLE note(id INTEGER PRIMARY KEY, content TEXT);
WITH RECURSIVE number(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM number WHERE id < 100000)
INSERT INTO job SELECT id, json_object('id', id, 'state', 'new') FROM number;
"""
CACHE_SQL = """
CREATE TABLE local_cache(job_id, document TEXT);
INSERT INTO local_cache SELECT id, document FROM job;
CREATE INDEX local_cache_id ON local_cache({0});
CREATE TRIGGER local_cache_update AFTER UPDATE ON job BEGIN
  UPDATE local_cache SET document = new.document WHERE {0} = +old.id;
END;
"""


def save_during_merge(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", CACHE_SQL.format("job_id" if is_control else "json_extract(document, '$.id')"))
    fleet.sync_device("a")
    fleet.execute_sql("hq", "UPDATE job SET document = json_set(document, '$.state', 'done') WHERE id <= 2000")
    pending_sql = "SELECT pending_edit_count FROM syncline_status"
    wait_until(lambda: fleet.query_rows("hq", pending_sql) == [(0,)], "hq logs its edits")
    sync = fleet.servers["a"] = subprocess.Popen([fleet.launcher, "sync", fleet.root / "a"], start_new_session=True)
    error_message = None
    while sync.poll() is None and error_message is None:
        try:
            fleet.execute_sql("a", f"PRAGMA busy_timeout = {BUSY_TIMEOUT_MS}; INSERT INTO note(content) VALUES ('x')")
        except sqlite3.OperationalError as error:
            error_message = str(error)
        time.sleep(0.2)
    check_equal(error_message, None, f"the error of a save with {BUSY_TIMEOUT_MS=}")
    check_equal(
        fleet.query_rows("a", "SELECT count(*) FROM local_cache WHERE document LIKE '%done%'"), [(2000,)], "rows"
    )


run_scenario(save_during_merge)
