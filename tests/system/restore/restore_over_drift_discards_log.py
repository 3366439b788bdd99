#!/usr/bin/env python3
"""B1, D1, X4: a `restore` over a depot with drift keeps the edits that only its log has.

An application alters a table of the fleet's only depot, which stops its merges. The depot then acknowledges an edit of
a laptop that is stolen. Trigger: the operator restores the backup. In the control the operator runs `repair`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from repeated_restore_discards_kept_log import (
    check_edit_kept,
    prepare_fleet,
    push_edit_and_lose_author,
    restore_backup,
)


def restore_over_drift(fleet: Fleet, is_control: bool) -> None:
    prepare_fleet(fleet)
    fleet.execute_sql("hq", "ALTER TABLE job ADD remark TEXT")
    push_edit_and_lose_author(fleet)
    if is_control:
        fleet.run_command("repair", "hq", expected_code=None)
    output = "" if is_control else restore_backup(fleet)
    check_edit_kept(fleet, output)


run_scenario(restore_over_drift)
