#!/usr/bin/env python3
"""P5, CLOCK-2: an edit under a correct clock keeps its time after `restore` has run under that clock.

Trigger: the backup contains a refusal whose error was corrected a day before the restore. `restore` stores no reading
of the clock, so the error appears to last until the next sync. The control takes the backup after the correction.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.clocks import DAY_S, HOUR_S, JOB_SCHEMA_SQL, MachineClocks, check_later_edit_wins, commit_edits, run_sync


def restore_old_refusal(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    backup_file = fleet.root / "a.backup"
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    clocks.set_clock_error("a", 2 * HOUR_S)
    run_sync(fleet, "a", expected_code=3)
    if not is_control:
        fleet.run_command("backup", "a", backup_file)
    clocks.set_clock_error("a", 0)
    run_sync(fleet, "a")
    if is_control:
        fleet.run_command("backup", "a", backup_file)
    clocks.advance_time(DAY_S)
    shutil.rmtree(fleet.root / "a")
    clocks.reboot_machine("a")
    fleet.run_command("restore", "a", backup_file)
    commit_edits(clocks, "a")
    check_later_edit_wins(fleet, "a")


run_scenario(restore_old_refusal)
