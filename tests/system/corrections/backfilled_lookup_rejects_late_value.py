#!/usr/bin/env python3
"""A correction uses the lookup row that the new schema has added with the same UNIQUE value (L4, P12).

Trigger: version 2 moves job.state to a lookup table, and version 3 backfills state.label from the code. Ben adds the
state 'billed', which Ana's late job has too. In the control version 3 adds the column without the backfill.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import Fleet, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
INSERT INTO job VALUES (1, 'open');
"""
LOOKUP_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
QUERY = "SELECT job.id, code FROM job LEFT JOIN state ON state.id = state_id ORDER BY job.id"


def add_state_on_both_versions(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE job SET state = 'billed'; INSERT INTO job VALUES (2, 'billed')")
    fleet.publish_migration(LOOKUP_SQL)
    backfill_sql = "" if is_control else "UPDATE state SET label = upper(code);"
    fleet.publish_migration("ALTER TABLE state ADD label TEXT;" + backfill_sql)
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "INSERT INTO state(code, label) VALUES ('billed', 'BILLED')")
    fleet.sync_device("ben")
    for _ in range(2):
        fleet.sync_device("ana")
        wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    fleet.check_all_devices(QUERY, [(1, "billed"), (2, "billed")])


run_scenario(add_state_on_both_versions)
