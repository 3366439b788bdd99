#!/usr/bin/env python3
"""P1, P9, OPS-5: a laptop has the only copy of a destroyed depot's edit, and no log. Its sync delivers the edit or
fails."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, stop_server, try_sync
from fleet import Fleet, check_true, run_scenario
from support.depot_links import count_rows, poll_until, wait_for_depot_links


def sync_after_depot_loss(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    other_depots = ["south"] if is_control else ["south", "east", "west"]  # The trigger: over three depots remain.
    for depot in "north", *other_depots:
        fleet.add_depot(depot)
    fleet.add_devices("a")
    wait_for_depot_links(fleet)
    for depot in "hq", *other_depots:
        stop_server(fleet, depot)
    fleet.execute_sql("north", "INSERT INTO job VALUES (3, 'north', 30)")
    try_sync(fleet, "a", "north")
    fleet.kill_server("north")
    for log_file in (fleet.root / "a").glob("log.db*"):
        log_file.unlink()
    for depot in "hq", *other_depots:
        fleet.start_server(depot)
    fleet.run_command("revoke", "hq", "north", "--key-destroyed")
    time.sleep(8)
    exit_codes = [try_sync(fleet, "a").returncode for _ in range(2)]
    poll_until(lambda: exit_codes[-1] != 0 or count_rows(fleet, "hq", "job") == 3, 60)
    job_counts = [fleet.query_rows(site, "SELECT count(*) FROM job")[0][0] for site in ("a", "hq")]
    check_true(
        exit_codes[-1] != 0 or job_counts == [3, 3], f"a and hq have {job_counts} jobs after exit codes {exit_codes}"
    )


run_scenario(sync_after_depot_loss)
