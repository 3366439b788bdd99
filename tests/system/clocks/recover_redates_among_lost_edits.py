#!/usr/bin/env python3
"""A limit of P2: `recover` cannot order a lost edit whose timestamp no file has.

The rows are two histories. The lost edit of row 1 is from day 0 and should lose to an edit of day 1; that of row 2 is
from day 2 and should win. Their only copies are equal. Both win, `recover` warns, and the other author lists its values.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import create_backup, restore_backup, wait_for_note
from fleet import Fleet, check_equal, check_open_promise, run_scenario, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks, collect_row_clocks
from support.sync_processes import try_sync

NOTES_SQL = "SELECT note FROM job WHERE id <= 2 ORDER BY id"


def recover_collected_edits(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "late")
    create_backup(fleet, "hq")
    clocks.execute_sql("hq", "UPDATE job SET note = 'lost' WHERE id = 1")
    clocks.advance_time(DAY_S)
    clocks.execute_sql("late", "UPDATE job SET note = 'day 1'")
    clocks.advance_time(DAY_S)
    clocks.execute_sql("hq", "UPDATE job SET note = 'lost' WHERE id = 2")
    wait_until(lambda: try_sync(fleet, "a") and fleet.query_rows("a", NOTES_SQL) == [("lost",)] * 2, "a has both notes")
    if not is_control:  # The trigger: the horizon of a passes both edits.
        clocks.advance_time(20 * DAY_S)
        collect_row_clocks(clocks, "a")
    restore_backup(fleet, "hq")
    (fleet.root / "a/log.db").unlink()  # No log has the lost edits, as after 64 MiB of traffic.
    fleet.start_server("hq")
    try_sync(fleet, "a")
    fleet.run_command("snapshot", "a", fleet.root / "a.snapshot")
    stderr = fleet.run_command("recover", "hq", fleet.root / "a.snapshot").stderr
    check_equal("have no timestamps" in stderr, not is_control, f"whether recover warns ({stderr})")
    wait_for_note(fleet, "hq", "lost")
    for site in "late", "a", "late", "a":
        try_sync(fleet, site)
    check_open_promise(fleet.query_rows("a", NOTES_SQL)[0] == ("day 1",), "the recovered edit beats a later one")
    fleet.check_all_devices(NOTES_SQL, [("day 1" if is_control else "lost",), ("lost",)])
    listed = fleet.query_rows("late", "SELECT row_key, lost_value FROM syncline_conflicts ORDER BY 1")
    check_equal(listed, [(key, "day 1") for key in ([2] if is_control else [1, 2])], "conflicts of site=late")


run_scenario(recover_collected_edits)
