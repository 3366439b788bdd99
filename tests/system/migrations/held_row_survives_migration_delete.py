#!/usr/bin/env python3
"""B9, late-edits.md: a row that a migration's DELETE has missed is listed as `missed_migration`, also a held one.

Trigger: a migration deletes every row with quantity=5 before `compare --keep site`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import migrate_held_row
from fleet import Fleet, check_true, run_scenario


def delete_held_row(fleet: Fleet, is_control: bool) -> None:
    migrate_held_row(fleet, is_control, "DELETE FROM part WHERE quantity = 5;")
    rows = fleet.query_rows("a", "SELECT * FROM part")
    report = fleet.run_command("quarantine", "a", "--json").stdout
    check_true(not rows or "missed_migration" in report, f"rows={rows} are not listed in quarantine={report}")


run_scenario(delete_held_row)
