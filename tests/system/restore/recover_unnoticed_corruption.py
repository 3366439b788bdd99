#!/usr/bin/env python3
"""OPS-5: an application finds the only depot's data.db corrupt before Syncline does. recover must replace the file."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, check_true, run_scenario, wait_until
from support.recovery import JOB_SQL, corrupt_table, stop_server


def recover_stopped_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    fleet.sync_all()
    stop_server(fleet, HEADQUARTERS)
    corrupt_table(fleet, HEADQUARTERS, "job")
    if is_control:  # The server finds the corruption first.
        fleet.start_server(HEADQUARTERS)
        fleet.execute_sql("laptop", "UPDATE job SET price = 11 WHERE id = 1")
        fleet.run_command("sync", "laptop", expected_code=None)
        wait_until(lambda: fleet.servers[HEADQUARTERS].poll() is not None, "serve exits because data.db is corrupt")
    fleet.run_command("snapshot", "laptop", fleet.root / "laptop.snapshot")
    result = fleet.run_command("recover", HEADQUARTERS, fleet.root / "laptop.snapshot", expected_code=None)
    check_true(result.returncode == 0, f"recover fails: {result.stderr}")
    check_equal(fleet.query_rows(HEADQUARTERS, "SELECT id FROM job"), [(1,), (2,)], "the depot's rows")


run_scenario(recover_stopped_depot)
