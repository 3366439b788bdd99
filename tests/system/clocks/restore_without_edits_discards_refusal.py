#!/usr/bin/env python3
"""P5, B8: the edit of a refused fast clock gains nothing from an earlier restore into the same directory.

Trigger: the replaced file has no unsent edit, so `restore` discards its refusal. In the control it has one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.clocks import DAY_S, HOUR_S, check_later_edit_wins, commit_edits, create_stopped_fleet, run_sync


def restore_with_empty_outbox(fleet: Fleet, is_control: bool, has_backup_edit: bool = False) -> None:
    clocks = create_stopped_fleet(fleet)
    fleet.start_server("hq")
    run_sync(fleet, "a")
    if has_backup_edit:
        clocks.execute_sql("b", "UPDATE job SET note = 'in the backup' WHERE id = 2")
    fleet.run_command("backup", "b", fleet.root / "b.backup")
    if has_backup_edit:
        run_sync(fleet, "b")
    clocks.reboot_machine("b", 2 * HOUR_S)
    if is_control:
        clocks.execute_sql("b", "UPDATE job SET note = 'unrelated' WHERE id = 2")
    run_sync(fleet, "b", expected_code=3)
    fleet.run_command("restore", "b", fleet.root / "b.backup")
    commit_edits(clocks, "a")
    clocks.advance_time(DAY_S)
    clocks.reboot_machine("b")
    check_later_edit_wins(fleet, "b")


if __name__ == "__main__":
    run_scenario(restore_with_empty_outbox)
