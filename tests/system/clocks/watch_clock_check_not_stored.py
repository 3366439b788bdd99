#!/usr/bin/env python3
"""P5, CLOCK-2: an edit 30 minutes after a pushed edit cannot have an error of two hours, and keeps its time.

Trigger: `sync --watch` pushed that edit. It stores only the clock check at the start of its connection, and the seal
removes the edit's reading. The control also runs one `sync` after the push.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario, wait_until
from support.clocks import (
    HOUR_S,
    JOB_SCHEMA_SQL,
    MINUTE_S,
    MachineClocks,
    check_later_edit_wins,
    run_sync,
    start_watch,
    stop_server,
)


def edit_after_watch(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    start_watch(clocks, "a")
    for hour in range(3):
        clocks.advance_time(HOUR_S if hour else 0)
        clocks.execute_sql("a", f"UPDATE job SET note = '{hour}' WHERE id = 2")
        wait_until(
            lambda: fleet.query_rows("hq", "SELECT note FROM job WHERE id = 2") == [(str(hour),)], "a pushes its edit"
        )
    stop_server(fleet, "a")
    if is_control:
        run_sync(fleet, "a")

    clocks.advance_time(15 * MINUTE_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(15 * MINUTE_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'later' WHERE id = 1")
    clocks.set_clock_error("a", 2 * HOUR_S)
    run_sync(fleet, "a", expected_code=3)
    clocks.set_clock_error("a", 0)
    check_later_edit_wins(fleet, "a")


run_scenario(edit_after_watch)
