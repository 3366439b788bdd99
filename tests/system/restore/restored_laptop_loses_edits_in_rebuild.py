#!/usr/bin/env python3
"""SEC-4, SEC-5, P9: after its depot's revocation, a restored laptop's own edit is applied or listed as revoked_depot.

The laptop regains the edit from the depot after the restore. The control omits the restore.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_true, run_scenario
from support.depot_links import count_rows


def revoke_depot_of_restored_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);")
    fleet.add_depot("north")
    fleet.add_devices("a")
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    fleet.kill_server("hq")  # North is isolated from here on.
    fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'billed')")
    fleet.run_command("sync", "a", "--depot", fleet.addresses["north"], expected_code=5)
    if not is_control:
        shutil.rmtree(fleet.root / "a")
        fleet.run_command("restore", "a", fleet.root / "a.backup")
    fleet.run_command("sync", "a", "--depot", fleet.addresses["north"], expected_code=5)
    if count_rows(fleet, "a", "job") != 1:
        raise SetupError("the laptop did not regain its edit")

    fleet.kill_server("north")
    shutil.rmtree(fleet.root / "north")
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    fleet.sync_all()
    state = {
        site: (
            count_rows(fleet, site, "job"),
            fleet.get_status(site)["quarantined_edit_count"],
            fleet.get_status(site)["conflict_count"],
        )
        for site in ("a", "hq")
    }
    check_true(
        all(row_count + held_count == 1 for row_count, held_count, _ in state.values()),
        f"sync exited 0, and the edit is neither applied nor listed; (rows, quarantined, conflicts) = {state}",
    )


run_scenario(revoke_depot_of_restored_laptop)
