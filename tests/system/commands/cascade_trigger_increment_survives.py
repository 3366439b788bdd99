#!/usr/bin/env python3
"""OPS-11: repair must undo the writes of a cascade's triggers, or exit with 1 if it cannot.

Trigger: the trigger increments a counter, and the application decrements that counter before the repair.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.recovery import check_cascade_increment
from fleet import run_scenario

WRITE_SQL = "UPDATE stock SET quantity = quantity - 1"

run_scenario(lambda fleet, is_control: check_cascade_increment(fleet, is_control, WRITE_SQL, expected_quantity=99))
