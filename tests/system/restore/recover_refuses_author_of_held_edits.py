#!/usr/bin/env python3
"""P7, X4: the runbook's procedure for a headquarters that has lost old timestamps releases the held edits.

The corrupt data.db of headquarters was recovered from the laptop `active`, and `late` returns after 40 days. Trigger:
`active` has made a recent edit, so the procedure's own sync lets `late` collect its timestamps. The control omits that edit.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_skewed_environment, run_scenario, wait_until
from support.depot_links import poll_until
from support.sync_processes import JOB_SQL, corrupt_table, stop_server, try_sync


def recover_from_author(fleet: Fleet, is_control: bool) -> None:
    snapshot_file = fleet.root / "laptop.snapshot"
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("late", "active")
    fleet.execute_sql("late", "UPDATE job SET state = 'late' WHERE id = 1")
    fleet.execute_sql("active", "UPDATE job SET price = 11 WHERE id = 1")
    fleet.sync_device("active")
    stop_server(fleet, "hq")
    fleet.environment = get_skewed_environment("+40d")
    fleet.start_server("hq")
    if not is_control:
        fleet.run_command("sql", "active", "UPDATE job SET price = 21 WHERE id = 2")
    for _ in range(2):
        fleet.sync_device("active")
    fleet.run_command("snapshot", "active", snapshot_file)
    stop_server(fleet, "hq")
    corrupt_table(fleet, "hq", "job")
    fleet.run_command("recover", "hq", snapshot_file)
    fleet.start_server("hq")
    fleet.sync_device("late")
    wait_until(lambda: "history" in fleet.run_command("quarantine", "hq").stdout, "hq holds the late edit")

    fleet.sync_device("late")
    fleet.run_command("snapshot", "late", snapshot_file)
    result = fleet.run_command("recover", "hq", snapshot_file, expected_code=None)
    print(result.stderr)
    poll_until(lambda: ("late",) in fleet.query_rows("hq", "SELECT state FROM job WHERE id = 1"), 60)
    outcome = (
        result.returncode,
        try_sync(fleet, "active").returncode,
        fleet.query_rows("hq", "SELECT state FROM job WHERE id = 1"),
    )
    check_equal(outcome, (0, 0, [("late",)]), "exit codes of recover and of another laptop's sync, and the state at hq")


run_scenario(recover_from_author)
