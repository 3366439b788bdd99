#!/usr/bin/env python3
"""P12: a row that a file has seeded keeps its values, if no late edit remains that makes plain SQLite ignore it.

Version 2 moves the states of jobs to a lookup table, and version 3 seeds ('done', 'Finished') with INSERT OR IGNORE. A
laptop that is pinned to version 1 sets a state, syncs, sets the job back to 'open' and syncs. Trigger: its first state
is 'done'. In the control it is 'held'.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import list_dropped_values, wait_for_corrections, write_migration

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'open'), (2, 'open');"
VERSION_2_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE, label TEXT);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
VERSION_3_SQL = "INSERT OR IGNORE INTO state(code, label) VALUES ('done', 'Finished');"


def revert_late_state(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.run_command("pin", "ana", 1)
    write_migration(fleet, VERSION_2_SQL)
    fleet.publish_migration(VERSION_3_SQL)
    for state in "held" if is_control else "done", "open":
        fleet.execute_sql("ana", f"UPDATE job SET state = '{state}' WHERE id = 1")
        fleet.sync_device("ana")
        wait_for_corrections(fleet, "ana")

    labels = fleet.query_rows("hq", "SELECT label FROM state WHERE code = 'done'")
    check_equal(labels, [("Finished",)], f"the seeded label at site=hq, which lists {list_dropped_values(fleet, 'hq')}")


run_scenario(revert_late_state)
