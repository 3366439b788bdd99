#!/usr/bin/env python3
"""P5, B8: the edit of a refused fast clock gains nothing from a restore into the same directory.

Trigger: the backup has every unsent edit of the replaced file, so `restore` does not copy that file's refusal.
The control makes one more edit after the backup.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from history.support import DAY_S, HOUR_S, JOB_SCHEMA_SQL, MachineClocks, check_later_edit_wins, commit_edits, run_sync


def restore_after_refusal(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    clocks.set_clock_error("b", 2 * HOUR_S)
    commit_edits(clocks, "a")
    fleet.run_command("backup", "b", fleet.root / "b.backup")
    if is_control:
        clocks.execute_sql("b", "UPDATE job SET note = 'unrelated' WHERE id = 2")
    run_sync(fleet, "b", expected_code=3)
    clocks.advance_time(DAY_S)
    clocks.reboot_machine("b")
    fleet.run_command("restore", "b", fleet.root / "b.backup")
    check_later_edit_wins(fleet, "b")


run_scenario(restore_after_refusal)
