#!/usr/bin/env python3
"""P7, X4: a laptop syncs again without an operator if its restored depot has regained every edit.

Headquarters accepts ana's write while the other depot is down, and cleo pulls it. Headquarters is restored from an
earlier backup, and ana pushes the write again. Trigger: cleo no longer has her log. In the control she relays it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, stop_server
from support.restores import restore_without_log
from support.row_history import wait_for_note
from support.sync_processes import try_sync


def sync_after_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("depot")
    fleet.add_devices("ana", "cleo")
    backup_file = fleet.root / "hq.backup"
    fleet.run_command("backup", "hq", backup_file)
    stop_server(fleet, "depot")
    fleet.execute_sql("ana", "UPDATE job SET note = 'ana' WHERE id = 1")
    for site in "ana", "cleo":
        wait_until(lambda: try_sync(fleet, site) and fleet.query_rows(site, NOTE_SQL) == [("ana",)], f"{site} syncs")
    stop_server(fleet, "hq")
    restore_without_log(fleet, "hq", backup_file)
    for site in "hq", "depot":
        fleet.start_server(site)
    if not is_control:
        for path in (fleet.root / "cleo").glob("log.db*"):
            path.unlink()
    fleet.sync_device("ana")
    wait_for_note(fleet, "hq", "ana")
    wait_for_note(fleet, "depot", "ana")
    results = [try_sync(fleet, "cleo") for _ in range(3)]
    check_equal(results[-1].returncode, 0, f"exit code of the third sync of cleo ({results[-1].stderr.strip()})")


run_scenario(sync_after_restore)
