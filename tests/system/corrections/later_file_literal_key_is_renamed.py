#!/usr/bin/env python3
"""L3: a reference that a file writes as a literal key keeps its row when an unrelated late edit arrives.

Version 2 gives technicians the keys min(job.id). A late edit reassigns job 1, and its correction keeps key 1 for Al.
The operator then reads that key at headquarters, and version 3 makes Al the supervisor of the open jobs.
Trigger: a second late edit, which only opens another job. The control omits it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import list_dropped_values, wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, worker TEXT, state TEXT);
INSERT INTO job VALUES (1, 'Al', 'open'), (2, 'Bo', 'open'), (3, 'Al', 'done');
"""
VERSION_2_SQL = """
CREATE TABLE technician(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
INSERT INTO technician SELECT min(id), worker FROM job GROUP BY worker;
ALTER TABLE job ADD technician_id INTEGER REFERENCES technician;
UPDATE job SET technician_id = (SELECT id FROM technician WHERE name = worker);
"""
VERSION_3_SQL = """
CREATE TABLE supervision(job_id INTEGER PRIMARY KEY, technician_id INTEGER REFERENCES technician, note TEXT);
INSERT INTO supervision SELECT id, {key}, NULL FROM job WHERE state = 'open';
"""
SUPERVISOR_QUERY = "SELECT name FROM supervision LEFT JOIN technician ON id = technician_id WHERE job_id = 2"


def send_late_edit(fleet: Fleet, sql: str) -> None:
    fleet.execute_sql("ana", sql)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")


def publish_literal_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.run_command("pin", "ana", 1)
    fleet.publish_migration(VERSION_2_SQL)
    send_late_edit(fleet, "UPDATE job SET worker = 'Di' WHERE id = 1")
    [(key,)] = fleet.query_rows("hq", "SELECT id FROM technician WHERE name = 'Al'")
    fleet.publish_migration(VERSION_3_SQL.format(key=key))
    check_equal(fleet.query_rows("hq", SUPERVISOR_QUERY), [("Al",)], "the published supervisor of job 2")
    if not is_control:
        send_late_edit(fleet, "UPDATE job SET state = 'open' WHERE id = 3")
    check_equal(
        fleet.query_rows("hq", SUPERVISOR_QUERY),
        [("Al",)],
        f"the supervisor of job 2 at site=hq, which lists {list_dropped_values(fleet, 'hq')}",
    )


run_scenario(publish_literal_key)
