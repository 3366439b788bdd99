#!/usr/bin/env python3
"""SEC-3, P8: if `revoke` reports success, the named laptop is refused, also right after a restore of headquarters.

The name was revoked before the backup and enrolled again after it. A running depot has that enrollment.
The control omits the restore.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.depot_links import count_rows, poll_until


def revoke_after_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);")
    fleet.add_depot("north")
    fleet.run_command(
        "enroll",
        "hq",
        "--name",
        "a",
        "--role",
        "device",
        "--depot",
        fleet.addresses["north"],
        "--output",
        fleet.root / "first.credentials",
    )
    fleet.run_command("revoke", "hq", "a")
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.add_devices("a")
    fleet.sync_device("a", "north")
    fleet.kill_server("hq")
    if not is_control:
        shutil.rmtree(fleet.root / "hq")
        fleet.run_command("restore", "hq", fleet.root / "hq.backup")

    revocation = fleet.run_command("revoke", "hq", "a")
    fleet.start_server("hq")
    fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'written after the revocation')")
    fleet.run_command("sync", "a", expected_code=None)
    check_true(
        not poll_until(lambda: count_rows(fleet, "hq", "job") == 1, 10),
        f"headquarters accepted the laptop's edit after '{revocation.stdout.strip()}'",
    )


run_scenario(revoke_after_restore)
