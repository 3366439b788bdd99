#!/usr/bin/env python3
"""P3, P7: an edit that is older than a depot's 400-day history must not fail sync while headquarters is down."""

from support import collect_at_depot
from fleet import Fleet, check_equal, run_scenario
from history.support import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, collect_row_clocks, run_sync, stop_server
from replication.support import try_sync


def deliver_old_edit(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a", "late")
    clocks.execute_sql("late", "UPDATE job SET note = 'late' WHERE id = 1")
    clocks.advance_time((300 if is_control else 500) * DAY_S)
    collect_row_clocks(clocks, "a")
    if not is_control:
        collect_at_depot(clocks, "north")
    run_sync(fleet, "a", "north", expected_code=None)
    stop_server(fleet, "hq")
    result = [try_sync(fleet, site, "north") for site in ("late", "a")][-1]
    check_equal(fleet.query_rows("a", NOTE_SQL), [("late",)], f"note at a (exit {result.returncode}: {result.stderr})")


run_scenario(deliver_old_edit)
