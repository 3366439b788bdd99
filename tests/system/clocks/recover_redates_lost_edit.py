#!/usr/bin/env python3
"""P2: an edit that `recover` returns to a restored depot must still lose to an edit that was made a day later."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import create_backup, restore_backup, sync_until_note, wait_for_note
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, collect_row_clocks
from support.sync_processes import try_sync


def recover_collected_edit(fleet: Fleet, is_control: bool, has_later_edit: bool = False) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "late")
    create_backup(fleet, "hq")
    clocks.execute_sql("hq", "UPDATE job SET note = 'day 0' WHERE id = 1")
    sync_until_note(fleet, "a", "day 0")
    clocks.advance_time(DAY_S)
    clocks.execute_sql("late", "UPDATE job SET note = 'day 1' WHERE id = 1")
    if has_later_edit:
        clocks.advance_time(DAY_S)
        clocks.execute_sql("hq", "INSERT INTO job(id) VALUES (99)")
        wait_until(
            lambda: try_sync(fleet, "a") and fleet.query_rows("a", "SELECT 1 FROM job WHERE id = 99"), "a has id=99"
        )
    if not is_control:  # The trigger: the horizon of a passes both edits.
        clocks.advance_time(20 * DAY_S)
        collect_row_clocks(clocks, "a")
    restore_backup(fleet, "hq")
    (fleet.root / "a/log.db").unlink()  # No log has the lost edit, as after 64 MiB of traffic.
    fleet.start_server("hq")
    try_sync(fleet, "a")
    fleet.run_command("snapshot", "a", fleet.root / "a.snapshot")
    stderr = fleet.run_command("recover", "hq", fleet.root / "a.snapshot").stderr
    check_equal("have no timestamps" in stderr, not is_control, f"whether recover warns ({stderr})")
    wait_for_note(fleet, "hq", "day 0")
    for site in "late", "a", "late", "a":
        try_sync(fleet, site)
    fleet.check_all_devices(NOTE_SQL, [("day 1",)])


if __name__ == "__main__":
    run_scenario(recover_collected_edit)
