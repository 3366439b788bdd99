#!/usr/bin/env python3
"""SCHEMA-5: a migration's write of sqlite_sequence decides the keys that the next migration assigns.

Trigger: one file empties an AUTOINCREMENT table and resets its counter, and the next refills it.
In the control one file does both.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from migrations.migration_ignores_initial_counter import INSERT_SQL, SCHEMA_SQL, check_assigned_keys
from fleet import Fleet, run_scenario

RESET_SQL = "DELETE FROM account; DELETE FROM sqlite_sequence WHERE name = 'account';"


def refill_after_counter_reset(fleet: Fleet, is_control: bool) -> None:
    migrations = [RESET_SQL + INSERT_SQL] if is_control else [RESET_SQL, INSERT_SQL]
    migrations[-1] += "PRAGMA syncline_keys = 'REUSE ON account';"
    check_assigned_keys(fleet, SCHEMA_SQL + INSERT_SQL, migrations, 1)


run_scenario(refill_after_counter_reset)
