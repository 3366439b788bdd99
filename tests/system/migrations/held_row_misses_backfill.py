#!/usr/bin/env python3
"""B9, sites.md: a held row goes through later migrations' transforms when it is sent.

Trigger: a migration fills a new column with a constant before `compare --keep site`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import migrate_held_row
from fleet import Fleet, run_scenario


def backfill_held_row(fleet: Fleet, is_control: bool) -> None:
    migrate_held_row(fleet, is_control, "ALTER TABLE part ADD unit; UPDATE part SET unit = 'piece';")
    fleet.check_all_devices("SELECT quantity, unit FROM part WHERE id = 'valve-2'", [(5, "piece")])


run_scenario(backfill_held_row)
