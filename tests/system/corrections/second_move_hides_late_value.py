#!/usr/bin/env python3
"""A late value whose correction yields to version 2 is listed, also if version 3 has moved that column (P9, P12, L4).

Trigger: version 2 moves job.note to job_note, where Ben writes it once. Version 3 moves it to another table before
Ana's offline edit of version 1 arrives. In the control version 3 only adds a column.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'seed');"
FIRST_MOVE_SQL = """
CREATE TABLE job_note(job_id INTEGER PRIMARY KEY REFERENCES job, body TEXT, color TEXT);
INSERT INTO job_note(job_id, body) SELECT id, note FROM job;
ALTER TABLE job DROP note;
"""
SECOND_MOVE_SQL = """
CREATE TABLE remark(job_id INTEGER PRIMARY KEY REFERENCES job, body TEXT);
INSERT INTO remark SELECT job_id, body FROM job_note;
ALTER TABLE job_note DROP body;
"""


def move_overwritten_value(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.publish_migration(FIRST_MOVE_SQL)
    fleet.sync_device("ben")
    fleet.execute_sql("ben", "UPDATE job_note SET body = 'final'")
    fleet.sync_device("ben")
    wait_for_corrections(fleet, "ben")
    fleet.execute_sql("ana", "UPDATE job SET note = 'gas leak'")
    fleet.publish_migration("ALTER TABLE job_note ADD author TEXT;" if is_control else SECOND_MOVE_SQL)
    for _ in range(4):
        fleet.sync_device("ana")
        wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    fleet.check_all_devices(f"SELECT body FROM {'job_note' if is_control else 'remark'}", [("final",)])
    is_listed = {
        site: "gas leak" in fleet.run_command("review", site, "--json").stdout for site in (HEADQUARTERS, "ana")
    }
    check_equal(is_listed, {HEADQUARTERS: True, "ana": True}, "whether review lists Ana's lost value")


run_scenario(move_overwritten_value)
