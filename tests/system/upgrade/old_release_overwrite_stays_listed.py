#!/usr/bin/env python3
"""P9: a write that a laptop on 0.1.0 replaced knowingly must not stay listed as lost to a concurrent DELETE."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import sync_until_note
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL, stop_server
from support.sync_processes import try_sync


def replace_on_old_release(fleet: Fleet, is_control: bool) -> None:
    old_launcher = LAUNCHER if is_control else get_previous_launcher()
    fleet.launcher = old_launcher
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a", "old", "deleter")
    fleet.execute_sql("a", "UPDATE job SET note = 'a' WHERE id = 1")
    fleet.sync_device("a")
    sync_until_note(fleet, "old", "a")
    stop_server(fleet, "hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.run_command("sql", "deleter", "DELETE FROM job WHERE id = 1")
    fleet.execute_sql("old", "UPDATE job SET note = 'replaced' WHERE id = 1")
    for site in "deleter", "a":
        try_sync(fleet, site)
    fleet.launcher = old_launcher
    try_sync(fleet, "old", "north")
    stop_server(fleet, "north")
    fleet.launcher = LAUNCHER
    fleet.start_server("north")
    wait_until(lambda: "replaced" in fleet.run_command("history", "hq", "job", 1).stdout, "hq has the edit of old")
    try_sync(fleet, "a")
    check_equal(
        fleet.query_rows("a", "SELECT lost_value, kind FROM syncline_conflicts WHERE kind <> 'undetermined'"),
        [],
        "conflicts of a",
    )


run_scenario(replace_on_old_release)
