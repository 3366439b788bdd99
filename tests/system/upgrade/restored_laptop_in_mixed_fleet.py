#!/usr/bin/env python3
"""UPGRADE-4: a 0.3.0 depot and its laptop apply the batch in which an upgraded, restored laptop names a regained one."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import stop_server, try_sync
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario, wait_until

LEDGER_SQL = "SELECT * FROM ledger"


def commit_after_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.3.0")
    fleet.start_headquarters("CREATE TABLE ledger(sequence INTEGER PRIMARY KEY);")
    fleet.add_depot("north")
    fleet.add_devices("author", "reader")
    stop_server(fleet, "hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.run_command("backup", "author", fleet.root / "author.backup")
    fleet.execute_sql("author", "INSERT INTO ledger VALUES (1)")
    fleet.sync_device("author")
    if not is_control:
        fleet.run_command("restore", "author", fleet.root / "author.backup")  # The trigger.
    fleet.sync_device("author")
    fleet.execute_sql("author", "INSERT INTO ledger VALUES (2)")
    fleet.sync_device("author")
    wait_until(lambda: fleet.query_rows("north", LEDGER_SQL) == [(1,), (2,)], "north has both transactions")
    fleet.launcher = get_previous_launcher("0.3.0")
    try_sync(fleet, "reader", "north")
    check_equal(fleet.query_rows("reader", LEDGER_SQL), [(1,), (2,)], "reader's ledger")


run_scenario(commit_after_restore)
