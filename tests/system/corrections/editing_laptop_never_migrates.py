#!/usr/bin/env python3
"""B3, P3: a watching laptop applies a new version and the edits held for it while its application keeps saving.

Headquarters runs throughout. Trigger: the application saves a column that the file neither reads nor writes, every
0.1 s, in a table that the file uses. In the control it saves to another table.
"""

import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import VERSION_QUERY
from support.sync_processes import start_watch

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT);
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT, note TEXT);
INSERT INTO job VALUES (1, 'new', NULL);
INSERT INTO part VALUES (1, 'valve', NULL);
"""
MIGRATION_SQL = """
CREATE TABLE state(code TEXT PRIMARY KEY);
INSERT INTO state SELECT DISTINCT state FROM job;
"""
SAVE_COUNT = 150


def save_during_migration(fleet: Fleet, is_control: bool) -> None:
    table_name = "part" if is_control else "job"
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.execute_sql("hq", "INSERT INTO state VALUES ('done'); UPDATE part SET name = 'pump'")
    fleet.execute_sql("laptop", f"UPDATE {table_name} SET note = 'offline'")
    with ThreadPoolExecutor(1) as executor:
        watch_start = executor.submit(start_watch, fleet, "laptop")
        for index in itertools.count():
            fleet.execute_sql("laptop", f"UPDATE {table_name} SET note = '{index}'")
            time.sleep(0.1)
            if watch_start.done():
                break
        watch_start.result()
    for index in range(SAVE_COUNT):
        fleet.execute_sql("laptop", f"UPDATE {table_name} SET note = 'online {index}'")
        time.sleep(0.1)
        outcome = fleet.query_rows("laptop", f"SELECT ({VERSION_QUERY}), name FROM part")
        if outcome == [(2, "pump")]:
            break
    check_equal(outcome, [(2, "pump")], f"schema version and headquarters' edit after {SAVE_COUNT=} saves")


run_scenario(save_during_migration)
