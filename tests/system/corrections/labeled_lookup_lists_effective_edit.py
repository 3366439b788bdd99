#!/usr/bin/env python3
"""A lookup row with a label stays for offline references, and the late edit that shows is not listed (P12, L4).

Trigger: the file fills `state` with INSERT OR IGNORE and a label. Ana's late edit removes the last user of the state
'new', which Ben references offline on the new schema. The control's file selects DISTINCT instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import list_dropped_values, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new'), (2, 'done');"
MIGRATION_TEMPLATE = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE, label TEXT);
INSERT OR IGNORE INTO state(code, label) SELECT {distinct} state, upper(state) FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
QUERY = "SELECT job.id, code FROM job LEFT JOIN state ON state.id = state_id ORDER BY 1"
EXPECTED_ROWS = [(1, "done"), (2, "done"), (3, "new")]
REVIEW_DELAY_S = 5


def reference_state_offline(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE job SET state = 'done' WHERE id = 1")
    fleet.publish_migration(MIGRATION_TEMPLATE.format(distinct="DISTINCT" if is_control else ""))
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "INSERT INTO job SELECT 3, id FROM state WHERE code = 'new'")
    for site in "ana", "ben":
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
    wait_until(lambda: fleet.query_rows(HEADQUARTERS, QUERY) == EXPECTED_ROWS, "headquarters has the state 'new'")
    time.sleep(REVIEW_DELAY_S)
    wait_for_corrections(fleet, "ben")
    check_equal(list_dropped_values(fleet, HEADQUARTERS), [], "the listed writes, although both edits show")


run_scenario(reference_state_offline)
