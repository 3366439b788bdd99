#!/usr/bin/env python3
"""A laptop keeps showing its late edit when it migrates, also if a copy of it has synced a later one (B4, P4, D6).

Ana's laptop goes missing with an unsent note. Her backup is restored on a spare. Trigger: the spare syncs an edit before
version 2 copies the jobs to a new table. The laptop is found, and syncs with a depot while headquarters is down.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import VERSION_QUERY, wait_for_corrections
from fleet import HEADQUARTERS, ISOLATED_EXIT_CODE, Fleet, SetupError, check_equal, run_scenario, wait_until

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'seed');"
MOVE_SQL = """
CREATE TABLE job_note(job_id INTEGER PRIMARY KEY REFERENCES job, body TEXT);
INSERT INTO job_note SELECT id, note FROM job;
ALTER TABLE job DROP note;
"""


def sync_found_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("ana")
    fleet.run_command("backup", "ana", fleet.root / "ana.backup")
    fleet.execute_sql("ana", "INSERT INTO job VALUES (2, 'gas leak')")
    fleet.run_command("restore", "spare", fleet.root / "ana.backup")
    if not is_control:
        fleet.execute_sql("spare", "UPDATE job SET note = 'done' WHERE id = 1")
        fleet.sync_device("spare")
        wait_for_corrections(fleet, "spare")
    fleet.publish_migration(MOVE_SQL)
    wait_until(lambda: fleet.query_rows("north", VERSION_QUERY) == [(2,)], "north migrates")
    fleet.sync_device("spare", "north")
    fleet.kill_server(HEADQUARTERS)
    result = fleet.run_command("sync", "ana", "--depot", fleet.addresses["north"], expected_code=None)
    if result.returncode not in (0, ISOLATED_EXIT_CODE):
        raise SetupError(f"sync ana: exit {result.returncode}: {result.stderr}")
    is_migrated = fleet.query_rows("ana", VERSION_QUERY) == [(2,)]
    note_sql = "SELECT body FROM job_note WHERE job_id = 2" if is_migrated else "SELECT note FROM job WHERE id = 2"
    check_equal(fleet.query_rows("ana", note_sql), [("gas leak",)], f"Ana's own note (is_migrated={is_migrated})")


run_scenario(sync_found_laptop)
