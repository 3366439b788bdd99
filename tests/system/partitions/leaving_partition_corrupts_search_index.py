#!/usr/bin/env python3
"""A subscription change leaves a local full-text index consistent, and the application can save (T2, O2, A1).

The index has external content in a local table that assigns its rowids, because a partitioned table has no INTEGER
PRIMARY KEY. Trigger: the laptop leaves southland and regains it. The control gains and leaves eastland, whose assigned
rowid is the greatest and is therefore assigned again.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.partitions import start_regional_fleet

LOCAL_SQL = """
CREATE TABLE local_text(search_id INTEGER PRIMARY KEY, region TEXT, job_id INTEGER, state TEXT, UNIQUE(region, job_id));
CREATE VIRTUAL TABLE local_search USING fts5(state, content='local_text', content_rowid='search_id');
CREATE TRIGGER local_search_insert AFTER INSERT ON job BEGIN
  INSERT INTO local_text(region, job_id, state) VALUES (new.region, new.id, new.state);
  INSERT INTO local_search(rowid, state)
    SELECT search_id, state FROM local_text WHERE region = new.region AND job_id = new.id;
END;
CREATE TRIGGER local_search_delete AFTER DELETE ON job BEGIN
  INSERT INTO local_search(local_search, rowid, state)
    SELECT 'delete', search_id, state FROM local_text WHERE region = old.region AND job_id = old.id;
  DELETE FROM local_text WHERE region = old.region AND job_id = old.id;
END;
INSERT INTO job VALUES ('southland', 2, 'leaking pump in the cellar');
INSERT INTO job VALUES ('northland', 2, 'noisy pump');
"""
STATEMENTS = [
    "INSERT INTO local_search(local_search, rank) VALUES ('integrity-check', 1)",
    "DELETE FROM job WHERE region = 'southland' AND id = 2",
]


def delete_regained_job(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland southland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    fleet.execute_sql("van", LOCAL_SQL)
    temporary_partitions = ["northland", "southland", "eastland"] if is_control else ["northland"]
    for partitions in temporary_partitions, ["northland", "southland"]:
        fleet.run_command("subscribe", "hq", "van", *partitions)
        fleet.sync_device("van")
    errors = []
    for sql in STATEMENTS:
        try:
            fleet.execute_sql("van", sql)
        except sqlite3.DatabaseError as error:
            errors.append(f"{sql}: {error}")
    check_equal(errors, [], "the errors of the application's statements")


run_scenario(delete_regained_job)
