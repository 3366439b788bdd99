#!/usr/bin/env python3
"""U1: a trigger from 0.4.0 keeps the children that it does not insert again (local-objects.md, What a trigger sees).

The trigger replaces a job's local row, and appends one row to its history.
Trigger: the fleet is upgraded before the third UPDATE. The control stays on 0.4.0.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario
from support.sync_processes import stop_server

LOCAL_SQL = """
CREATE TABLE local_job(id INTEGER PRIMARY KEY, price);
CREATE TABLE local_history(job_id REFERENCES local_job ON DELETE CASCADE, price);
CREATE TRIGGER local_job_update AFTER UPDATE ON job BEGIN
  INSERT OR REPLACE INTO local_job VALUES (new.id, new.price);
  INSERT INTO local_history VALUES (new.id, new.price);
END;
"""


def append_across_upgrade(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 0)")
    fleet.add_devices("author", "reader")
    fleet.execute_sql("reader", LOCAL_SQL)
    for price in 1, 2, 3:
        if price == 3 and not is_control:
            stop_server(fleet, "hq")
            fleet.launcher = LAUNCHER
            fleet.start_server("hq")
            fleet.sync_all()
        fleet.execute_sql("author", f"UPDATE job SET price = {price}")
        fleet.sync_all()
    rows = fleet.query_rows("reader", "SELECT price FROM local_history ORDER BY price")
    check_equal(rows, [(1,), (2,), (3,)], "the rows of local_history")


run_scenario(append_across_upgrade)
