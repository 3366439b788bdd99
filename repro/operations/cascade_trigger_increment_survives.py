#!/usr/bin/env python3
"""OPS-11: repair must undo the writes of a cascade's triggers, or exit with 1 if it cannot.

Trigger: the trigger increments a counter, and the application decrements that counter before the repair.
"""

from support import check_cascade_increment
from fleet import run_scenario

WRITE_SQL = "UPDATE stock SET quantity = quantity - 1"

run_scenario(lambda fleet, is_control: check_cascade_increment(fleet, is_control, WRITE_SQL, expected_quantity=99))
