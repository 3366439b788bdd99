#!/usr/bin/env python3
"""P1: `compare --keep site` restores a held row under the key that a later migration computes for it.

Trigger: the migration precedes that command. In the control it follows it.
"""

from support import PART_KEY_CHANGE_SQL, migrate_held_row
from fleet import Fleet, run_scenario


def restore_after_key_change(fleet: Fleet, is_control: bool) -> None:
    migrate_held_row(fleet, is_control, PART_KEY_CHANGE_SQL)
    fleet.check_all_devices("SELECT quantity FROM part WHERE id = 'VALVE-2'", [(5,)])


run_scenario(restore_after_key_change)
