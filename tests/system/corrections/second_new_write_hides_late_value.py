#!/usr/bin/env python3
"""A late value whose correction yields to the new schema is listed, however often that has written it (P9, P12, L4).

Trigger: the file moves job.note to a table of its own. Ben saves and syncs that note twice on version 2, before Ana's
offline edit of version 1 arrives. In the control he saves it once.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'seed');"
MIGRATION_SQL = """
CREATE TABLE job_note(job_id INTEGER PRIMARY KEY REFERENCES job, body TEXT);
INSERT INTO job_note SELECT id, note FROM job;
ALTER TABLE job DROP note;
"""


def overwrite_moved_value(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    for body in ["final"] if is_control else ["draft", "final"]:
        fleet.execute_sql("ben", f"UPDATE job_note SET body = '{body}'")
        fleet.sync_device("ben")
    fleet.execute_sql("ana", "UPDATE job SET note = 'gas leak'")
    for _ in range(4):
        fleet.sync_device("ana")
        wait_for_corrections(fleet, "ana")
    fleet.check_all_devices("SELECT body FROM job_note", [("final",)])
    is_listed = {
        site: "gas leak" in fleet.run_command("review", site, "--json").stdout for site in (HEADQUARTERS, "ana")
    }
    check_equal(is_listed, {HEADQUARTERS: True, "ana": True}, "whether review lists Ana's lost value")


run_scenario(overwrite_moved_value)
