#!/usr/bin/env python3
"""R2: a laptop lists only its own writes as `missed_migration`, however it catches up.

Headquarters lists two late values of Ana, one `dropped` and one `missed_migration`, and both sites acknowledge them. Ben
has made no edit. Trigger: he catches up from a snapshot, because 24 MB of edits are waiting. In the control he reads
the log.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, SetupError, check_equal, run_scenario, wait_until
from support.clocks import run_sync
from support.migrations import list_dropped_values

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours INTEGER);
CREATE TABLE customer(id INTEGER PRIMARY KEY, fax TEXT);
CREATE TABLE photo(id INTEGER PRIMARY KEY, data BLOB);
INSERT INTO job VALUES (11, 'cancelled', 0);
INSERT INTO customer VALUES (1, NULL);
INSERT INTO photo VALUES (1, NULL);
"""
MIGRATION_SQL = "DELETE FROM job WHERE state = 'cancelled'; ALTER TABLE customer DROP fax;"


def catch_up_other_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    fleet.execute_sql("ana", "UPDATE job SET hours = 8; UPDATE customer SET fax = '555'")
    fleet.sync_device("ana")
    wait_until(lambda: len(list_dropped_values(fleet, HEADQUARTERS)) == 2, "headquarters lists both values")
    fleet.sync_device("ana")
    for site in HEADQUARTERS, "ana":
        fleet.run_command("review", site, "--acknowledge")

    for _ in range(4):
        fleet.execute_sql("ana", f"UPDATE photo SET data = randomblob({1000 if is_control else 6_000_000})")
        fleet.sync_device("ana")
    if run_sync(fleet, "ben")["is_snapshot_loaded"] == is_control:
        raise SetupError(f"is_snapshot_loaded={is_control}")

    entries = json.loads(fleet.run_command("review", "ben", "--json").stdout)["entries"]
    missed_values = [(entry["author"], entry["value"]) for entry in entries if entry["kind"] == "missed_migration"]
    check_equal(missed_values, [], f"authors and values that site=ben lists as missed_migration, {entries=}")


run_scenario(catch_up_other_laptop)
