#!/usr/bin/env python3
"""P1, STATUS-2: `sync` exits with 1 for a held row until the user decides, and `--keep site` restores it.

Trigger: a migration recomputes the table's key before `compare --keep site`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import PART_KEY_CHANGE_SQL, migrate_held_row
from fleet import Fleet, check_true, run_scenario


def change_held_key(fleet: Fleet, is_control: bool) -> None:
    exit_code = migrate_held_row(fleet, is_control, PART_KEY_CHANGE_SQL)
    rows = fleet.query_rows("a", "SELECT * FROM part")
    check_true(("VALVE-2", 5) in rows or exit_code == 1, f"rows={rows} after --keep site, with exit_code={exit_code}")


run_scenario(change_held_key)
