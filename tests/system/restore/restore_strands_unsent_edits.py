#!/usr/bin/env python3
"""P1 (known bug K9): restore runs over a device with an unsent edit. That edit must still reach the other sites."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL


def restore_over_unsent_edit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    fleet.execute_sql("a", "UPDATE job SET state = 'done' WHERE id = 1")
    if not is_control:
        fleet.run_command("restore", "a", fleet.root / "a.backup", expected_code=None)  # A refusal loses nothing.
    fleet.sync_all()
    fleet.check_all_devices("SELECT state FROM job WHERE id = 1", [("done",)])


run_scenario(restore_over_unsent_edit)
