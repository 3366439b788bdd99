#!/usr/bin/env python3
"""P7, SCHEMA-2: after a crash during `migrate`, its data statement must not overwrite edits made on the new version."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.migrations import delay_migration_commit

SCHEMA = """
CREATE TABLE tariff(id INTEGER PRIMARY KEY, cents INTEGER);
CREATE TABLE job(id INTEGER PRIMARY KEY, cents INTEGER);
INSERT INTO tariff VALUES (1, 5000);
INSERT INTO job VALUES (1, NULL), (2, NULL);
"""
MIGRATION = "UPDATE job SET cents = (SELECT cents FROM tariff);"
QUERY = "SELECT * FROM job ORDER BY id"


def crash_during_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_depot("north")
    fleet.add_devices("a")
    with delay_migration_commit(fleet, MIGRATION, "north") as migrate_process:
        fleet.kill_server("hq")
        if not is_control:  # The control lets `migrate` finish, and `serve` is down just as long.
            migrate_process.kill()
            migrate_process.wait()
    fleet.run_command("sync", "a", "--depot", fleet.addresses["north"], expected_code=None)  # north is isolated.
    fleet.execute_sql("a", "UPDATE job SET cents = 7250 WHERE id = 1")
    fleet.run_command("sync", "a", "--depot", fleet.addresses["north"], expected_code=None)
    fleet.execute_sql("hq", "INSERT INTO tariff VALUES (2, 6000)")  # Any write before `serve` starts.
    fleet.start_server("hq")
    fleet.sync_all()
    fleet.sync_all()
    fleet.check_all_devices(QUERY, [(1, 7250), (2, 5000)])


run_scenario(crash_during_migration)
