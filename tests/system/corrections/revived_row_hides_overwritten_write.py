#!/usr/bin/env python3
"""A write that loses unseen to a late edit is listed, also if a migration has deleted its row in between (P9, R1).

Ben cancels a job, writes a note and syncs. Ana, offline, later sets that job to 'done' with another note. Trigger:
version 2 deletes the cancelled jobs. Ana's edit then returns the job, with her values instead of Ben's.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT);
INSERT INTO job VALUES (1, 'open', ''), (2, 'draft', '');
"""


def overwrite_deleted_job(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ben", "UPDATE job SET state = 'cancelled', note = 'do not bill' WHERE id = 1")
    fleet.sync_device("ben")
    wait_for_corrections(fleet, "ben")
    fleet.publish_migration(f"DELETE FROM job WHERE state = '{'draft' if is_control else 'cancelled'}';")
    fleet.sync_device("ben")
    fleet.execute_sql("ana", "UPDATE job SET state = 'done', note = 'bill 2 hours' WHERE id = 1")
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    fleet.check_all_devices("SELECT state, note FROM job WHERE id = 1", [("done", "bill 2 hours")])
    entries = json.loads(fleet.run_command("review", "ben", "--json").stdout)["entries"]
    check_equal(sorted({entry["value"] for entry in entries}), ["cancelled", "do not bill"], "Ben's listed values")


run_scenario(overwrite_deleted_job)
