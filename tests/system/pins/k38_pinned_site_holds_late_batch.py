#!/usr/bin/env python3
"""P3, K38: a pinned site that has collected applies a late edit of its own schema version within one round."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, NOTE_SQL, MachineClocks, collect_row_clocks, run_sync
from fleet import Fleet, check_equal, run_scenario


def deliver_late_edit(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT, fax TEXT); INSERT INTO job VALUES (1, 'new', '');"
    )
    fleet.add_devices("pinned", "late")
    clocks.execute_sql("late", "UPDATE job SET note = 'late' WHERE id = 1")
    clocks.advance_time(21 * DAY_S)
    if not is_control:
        collect_row_clocks(clocks, "pinned")  # The trigger.
    fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration("ALTER TABLE job DROP fax;")
    run_sync(fleet, "late")
    results = [run_sync(fleet, "pinned", expected_code=None) for _ in range(2)]
    check_equal(
        fleet.query_rows("pinned", NOTE_SQL),
        [("late",)],
        f"note at the pinned site (exit_code={results[-1]['exit_code']}, "
        f"quarantine={fleet.query_rows('pinned', 'SELECT * FROM syncline_quarantine')})",
    )


run_scenario(deliver_late_edit)
