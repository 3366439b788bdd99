#!/usr/bin/env python3
"""MERGE-1, P2: INSERT OR FAIL keeps its row but skips capture's AFTER trigger. Another site's later write must win."""

import contextlib
import sqlite3
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

LOCAL_SQL = """
CREATE TABLE local_seen(id INTEGER PRIMARY KEY);
INSERT INTO local_seen VALUES (1);
CREATE TRIGGER local_record AFTER INSERT ON job WHEN NEW.state = 'open' BEGIN INSERT INTO local_seen VALUES (1); END;
"""


def insert_without_end_record(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);")
    fleet.add_devices("a", "b")
    if not is_control:
        fleet.execute_sql("a", LOCAL_SQL)  # The trigger.
    with contextlib.suppress(sqlite3.IntegrityError):
        fleet.execute_sql("a", "INSERT OR FAIL INTO job VALUES (1, 'open')")
    time.sleep(1)
    fleet.execute_sql("b", "INSERT INTO job VALUES (1, 'done')")
    time.sleep(1)
    fleet.execute_sql("a", "INSERT INTO job VALUES (2, 'another row')")
    fleet.sync_all()
    fleet.check_all_devices("SELECT state FROM job WHERE id = 1", [("done",)])


run_scenario(insert_without_end_record)
