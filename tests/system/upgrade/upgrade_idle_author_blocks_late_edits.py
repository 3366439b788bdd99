#!/usr/bin/env python3
"""COLLECT-2, B1: after an upgrade, a late edit applies although the row's previous author was idle under 0.1.0."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, NOTE_SQL, collect_row_clocks, create_clocks, run_sync, stop_server
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario


def deliver_late_edit(fleet: Fleet, is_control: bool) -> None:
    clocks = create_clocks(fleet)
    if not is_control:
        fleet.launcher = get_previous_launcher()  # The trigger: 0.1.0 prunes its records of the batches of `idle`.
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (2, 'new');")
    fleet.add_devices("idle", "reader", "late")
    clocks.execute_sql("idle", "INSERT INTO job VALUES (1, 'idle')")
    fleet.sync_all()
    clocks.advance_time(40 * DAY_S)
    fleet.sync_all()

    stop_server(fleet, "hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.sync_all()

    clocks.execute_sql("late", "UPDATE job SET note = 'late' WHERE id = 1")
    clocks.advance_time(21 * DAY_S)
    collect_row_clocks(clocks, "reader")
    run_sync(fleet, "late")
    clocks.execute_sql("late", "UPDATE job SET note = 'new work' WHERE id = 2")
    run_sync(fleet, "late")
    for _ in range(2):
        result = run_sync(fleet, "reader", expected_code=None)
    check_equal(fleet.query_rows("hq", NOTE_SQL), [("late",)], "note at hq")
    check_equal(
        fleet.query_rows("reader", "SELECT note FROM job WHERE id <= 2"),
        [("late",), ("new work",)],
        f"notes at reader (exit_code={result['exit_code']}, {result['stderr']})",
    )


run_scenario(deliver_late_edit)
