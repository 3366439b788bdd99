#!/usr/bin/env python3
"""P5, B8: the edit of a refused fast clock gains nothing from a restore into the same directory.

Trigger: the backup has every unsent edit of the replaced file, so `restore` does not copy that file's refusal.
The control makes one more edit after the backup.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.clocks import DAY_S, check_later_edit_wins, create_fleet_with_fast_edit, run_sync


def restore_after_refusal(fleet: Fleet, is_control: bool) -> None:
    clocks = create_fleet_with_fast_edit(fleet)
    fleet.run_command("backup", "b", fleet.root / "b.backup")
    if is_control:
        clocks.execute_sql("b", "UPDATE job SET note = 'unrelated' WHERE id = 2")
    run_sync(fleet, "b", expected_code=3)
    clocks.advance_time(DAY_S)
    clocks.reboot_machine("b")
    fleet.run_command("restore", "b", fleet.root / "b.backup")
    check_later_edit_wins(fleet, "b")


run_scenario(restore_after_refusal)
