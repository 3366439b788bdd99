#!/usr/bin/env python3
"""P9, L2: a write that loses to a late edit is listed for its author, also if the migration has archived its row.

Ben writes a job's note and syncs. Ana, who is offline, then writes the same note. Version 2 moves the closed jobs to an
archive table, where Ana's late edit replaces Ben's note. Trigger: the job is closed. In the control it is open.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.migrations import VERSION_QUERY, wait_for_corrections

MIGRATION_SQL = """
CREATE TABLE archived_job(id INTEGER PRIMARY KEY, note TEXT);
INSERT INTO archived_job SELECT id, note FROM job WHERE state = 'closed';
DELETE FROM job WHERE state = 'closed';
"""
NOTE_QUERY = "SELECT note FROM job UNION ALL SELECT note FROM archived_job"


def lose_write_to_late_edit(fleet: Fleet, is_control: bool) -> None:
    state = "open" if is_control else "closed"
    fleet.start_headquarters(
        f"CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT); INSERT INTO job VALUES (1, '{state}', NULL);"
    )
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ben", "UPDATE job SET note = 'ben'")
    fleet.sync_device("ben")
    wait_for_corrections(fleet, "ben")
    fleet.execute_sql("ana", "UPDATE job SET note = 'ana'")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ben")
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")

    def has_converged() -> bool:
        fleet.sync_all()
        return all(
            fleet.query_rows(site, VERSION_QUERY) == [(2,)] and fleet.query_rows(site, NOTE_QUERY) == [("ana",)]
            for site in fleet.devices
        )

    wait_until(has_converged, "both laptops show the note of ana on version 2")
    entries = json.loads(fleet.run_command("review", "ben", "--json").stdout)["entries"]
    check_equal({entry["value"] for entry in entries}, {"ben"}, "the values in the review of site=ben")


run_scenario(lose_write_to_late_edit)
