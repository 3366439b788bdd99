#!/usr/bin/env python3
"""P1, P2, P7, SEC-4: after its depot's revocation, a rebuilt laptop's edits apply on every site.

Trigger: the laptop updates a row that only that depot had, syncs, deletes the row, and loses log.db.
In the control it does not delete the row.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, stop_server, try_sync
from fleet import Fleet, SetupError, run_scenario
from support.depot_links import wait_for_depot_links


def edit_after_rebuild(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a", "reader")
    wait_for_depot_links(fleet)
    stop_server(fleet, "hq")
    fleet.execute_sql("north", "INSERT INTO job VALUES (3, 'north', 30)")
    time.sleep(1)
    try_sync(fleet, "a", "north")
    if not fleet.query_rows("a", "SELECT 1 FROM job WHERE id = 3"):
        raise SetupError("site=a lacks job 3")
    fleet.execute_sql("a", "UPDATE job SET state = 'done' WHERE id = 3")
    try_sync(fleet, "a", "north")
    if not is_control:
        fleet.execute_sql("a", "DELETE FROM job WHERE id = 3")
    fleet.kill_server("north")
    for log_file in (fleet.root / "a").glob("log.db*"):
        log_file.unlink()
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    try_sync(fleet, "a")

    fleet.execute_sql("a", "UPDATE job SET state = 'later' WHERE id = 2")
    for site in ["a", "reader"] * 2:
        try_sync(fleet, site)
    fleet.check_all_devices("SELECT state FROM job WHERE id = 2", [("later",)])


run_scenario(edit_after_rebuild)
