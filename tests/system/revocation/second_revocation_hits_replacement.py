#!/usr/bin/env python3
"""SEC-3, SEC-4: withdrawing --key-destroyed by a second `revoke` does not revoke the depot's replacement."""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL
from fleet import Fleet, check_equal, run_scenario


def withdraw_key_destroyed(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.join_site("north", "depot")
    fleet.run_command("revoke", "hq", "north", "--key-destroyed")
    credentials_file = fleet.root / "replacement.credentials"
    fleet.run_command(
        "enroll",
        "hq",
        "--name",
        "north-2" if is_control else "north",  # The trigger: the same name.
        "--role",
        "depot",
        "--depot",
        fleet.addresses["hq"],
        "--output",
        credentials_file,
    )
    fleet.run_command("join", "replacement", "--credentials", credentials_file)
    result = fleet.run_command("revoke", "hq", "north", expected_code=None)
    sync_result = fleet.run_command("sync", "replacement", expected_code=None)
    check_equal(sync_result.returncode, 0, f"the replacement's sync ({sync_result.stderr}) after {result.stdout!r}")
    if not is_control:
        active_id, destroyed_id = re.findall(r"\[(\d+)]", result.stderr)
        fleet.run_command("revoke", "hq", "north", "--site-id", destroyed_id)
        fleet.run_command("sync", "replacement")
        fleet.run_command("revoke", "hq", "north", "--site-id", active_id)
        fleet.run_command("sync", "replacement", expected_code=1)


run_scenario(withdraw_key_destroyed)
