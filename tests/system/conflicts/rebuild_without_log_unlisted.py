#!/usr/bin/env python3
"""P1, SEC-5: a laptop that has lost log.db is rebuilt after a depot's revocation. The edits that it removes are
listed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, stop_server, try_sync
from fleet import Fleet, check_true, run_scenario
from support.depot_links import count_rows, poll_until, wait_for_depot_links


def rebuild_without_log(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a")
    wait_for_depot_links(fleet)
    stop_server(fleet, "hq")
    fleet.execute_sql("north", "INSERT INTO job VALUES (3, 'north', 30)")
    try_sync(fleet, "a", "north")
    fleet.kill_server("north")
    if not is_control:  # The trigger.
        for log_file in (fleet.root / "a").glob("log.db*"):
            log_file.unlink()
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    exit_code = try_sync(fleet, "a").returncode
    poll_until(lambda: exit_code != 0 or count_rows(fleet, "hq", "syncline_quarantine") > 0, 60)
    groups = [fleet.query_rows(site, "SELECT reason, edit_count FROM syncline_quarantine") for site in ("a", "hq")]
    check_true(
        exit_code != 0 or all(groups),
        f"job 3 was removed with exit code 0, and the quarantines of a and hq are {groups}",
    )


run_scenario(rebuild_without_log)
