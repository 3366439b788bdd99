#!/usr/bin/env python3
"""P1: restoring a held row preserves an UPDATE that the missing row has kept in the quarantine.

Trigger: the held row has a row clock, so the UPDATE fails to apply. In the control it follows the restoration.
"""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import update_held_row
from fleet import run_scenario

run_scenario(partial(update_held_row, has_row_clock=True))
