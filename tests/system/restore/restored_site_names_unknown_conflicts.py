#!/usr/bin/env python3
"""P9: a site that regains its own writes in a snapshot lists their conflicts from a depot's log.

A laptop without data.db and an emptied depot each do. If no log has the writes, as for the restored laptop, the site
names their period instead. In the control no site loses a file, and each lists its lost write.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import create_backup, restore_backup, sync_until_note, wait_for_note
from fleet import Fleet, check_equal, check_open_promise, check_true, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL, stop_server
from support.sync_processes import try_sync


def delete_files(fleet: Fleet, site: str, pattern: str) -> None:
    for path in (fleet.root / site).glob(pattern):
        path.unlink()


def check_conflicts(fleet: Fleet, site: str, is_list_complete: bool) -> None:
    report = json.loads(fleet.run_command("conflicts", site, "--json").stdout)
    period = report["unknown_conflicts"]
    check_open_promise(period is None, f"{site} cannot list its lost write")
    check_equal(fleet.get_status(site)["unknown_conflicts"], period, f"period in the status of {site}")
    if is_list_complete:
        check_equal((period, [item["value"] for item in report["conflicts"]]), (None, [site]), f"conflicts of {site}")
    else:
        check_true(f"conflicts DIR --site {site}" in (period or ""), f"{site} names no period: {report}")


def lose_files(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("restored", "emptied", "winner")
    create_backup(fleet, "restored")
    for site in "north", "restored", "emptied", "winner":
        fleet.execute_sql(site, f"UPDATE job SET note = '{site}' WHERE id = 1")
    wait_for_note(fleet, "hq", "north")
    fleet.sync_all()
    wait_for_note(fleet, "north", "winner")
    stop_server(fleet, "north")
    for site in "north", "emptied":
        if not is_control:
            delete_files(fleet, site, "data.db*")
        wait_until(lambda: try_sync(fleet, site).returncode in (0, 5), f"{site} syncs")
        check_conflicts(fleet, site, is_list_complete=True)
        found_writes = json.loads(fleet.run_command("conflicts", "hq", "--site", site, "--json").stdout)["conflicts"]
        check_true(site in str(found_writes), f"the log of hq has the lost write of {site}")

    if not is_control:
        stop_server(fleet, "hq")
        for depot in "hq", "north":
            delete_files(fleet, depot, "log.db*")  # No log reaches the backup.
            fleet.start_server(depot)
        restore_backup(fleet, "restored")
        sync_until_note(fleet, "restored", "winner")
    check_conflicts(fleet, "restored", is_control)


run_scenario(lose_files)
