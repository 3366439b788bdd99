#!/usr/bin/env python3
"""OPS-5, P7: the only depot's data.db is corrupt, and the laptop has an unsent edit. The runbook's steps must work."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, check_true, run_scenario, wait_until
from support.recovery import JOB_SQL, corrupt_table, stop_server


def recover_only_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    fleet.sync_all()
    stop_server(fleet, HEADQUARTERS)
    corrupt_table(fleet, HEADQUARTERS, "job")
    fleet.start_server(HEADQUARTERS)
    fleet.execute_sql("laptop", "UPDATE job SET price = 11 WHERE id = 1")
    fleet.run_command("sync", "laptop", expected_code=None)  # The depot's merge finds the corruption.
    wait_until(lambda: fleet.servers[HEADQUARTERS].poll() is not None, "serve exits because data.db is corrupt")
    if not is_control:
        fleet.execute_sql("laptop", "UPDATE job SET price = 22 WHERE id = 2")

    fleet.run_command("sync", "laptop", expected_code=None)
    result = fleet.run_command("snapshot", "laptop", fleet.root / "laptop.snapshot", expected_code=None)
    check_true(result.returncode == 0, f"snapshot fails while no depot can run: {result.stderr}")
    fleet.run_command("recover", HEADQUARTERS, fleet.root / "laptop.snapshot")
    fleet.start_server(HEADQUARTERS)
    fleet.add_devices("other")
    fleet.sync_all()
    check_equal(fleet.query_rows("other", "SELECT price FROM job"), [(11,), (20 if is_control else 22,)], "prices")


run_scenario(recover_only_depot)
