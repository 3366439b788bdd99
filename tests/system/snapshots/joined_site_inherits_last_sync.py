#!/usr/bin/env python3
"""STATUS-4: a site joins from a device's snapshot file. It must not show that device's last sync as its own."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import JOB_SQL


def join_from_snapshot_file(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    fleet.sync_all()
    snapshot_file, credentials_file = fleet.root / "fleet.snapshot", fleet.root / "b.credentials"
    fleet.run_command("snapshot", HEADQUARTERS if is_control else "a", snapshot_file)
    fleet.run_command(
        "enroll",
        HEADQUARTERS,
        "--name",
        "b",
        "--role",
        "device",
        "--depot",
        fleet.addresses[HEADQUARTERS],
        "--output",
        credentials_file,
    )
    fleet.run_command("join", "b", "--credentials", credentials_file, "--snapshot", snapshot_file)
    check_equal(fleet.get_status("b")["last_sync"], None, "last_sync of a site that has never connected")


run_scenario(join_from_snapshot_file)
