#!/usr/bin/env python3
"""A limit of P3: only headquarters can order an edit that is older than the depots' 400-day history.

The rows are two histories. Headquarters wrote row 1 before the late edit, and row 2 after it. Once both timestamps are
collected, the reachable sites hold and list the edit. When headquarters returns, it wins row 1 and loses row 2.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import collect_at_depot
from fleet import Fleet, check_equal, check_open_promise, check_true, run_scenario, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks, collect_row_clocks, run_sync, stop_server
from support.depot_links import wait_for_held_edits
from support.sync_processes import try_sync

NOTES_SQL = "SELECT note FROM job WHERE id <= 2 ORDER BY id"


def deliver_old_edit(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a", "late")
    clocks.execute_sql("hq", "UPDATE job SET note = 'office' WHERE id = 1")
    clocks.execute_sql("late", "UPDATE job SET note = 'late'")
    clocks.execute_sql("hq", "UPDATE job SET note = 'office' WHERE id = 2")
    wait_until(lambda: fleet.query_rows("north", NOTES_SQL) == [("office",)] * 2, "north has both notes")
    clocks.advance_time((300 if is_control else 500) * DAY_S)
    collect_row_clocks(clocks, "a")
    if not is_control:
        collect_at_depot(clocks, "north")
    run_sync(fleet, "a", "north", expected_code=None)
    stop_server(fleet, "hq")
    result = [try_sync(fleet, site, "north") for site in ("late", "a")][-1]
    check_open_promise(result.returncode == 0, "sync fails while headquarters is down")
    if not is_control:
        check_true(result.returncode == 1 and "headquarters" in result.stderr, f"sync of a: {result}")
        wait_for_held_edits(fleet, "north")
        for site in "a", "north":
            check_equal(fleet.query_rows(site, NOTES_SQL), [("office",)] * 2, f"notes at {site}")
            held = fleet.query_rows(site, "SELECT reason, edit_count FROM syncline_quarantine")
            check_equal(held, [("history", 2)], f"quarantine of {site}")
        fleet.start_server("hq")
        wait_until(lambda: try_sync(fleet, "a", "north").returncode == 0, "a syncs")
    check_equal(fleet.query_rows("a", NOTES_SQL), [("late",), ("office",)], "final notes at a")


run_scenario(deliver_old_edit)
