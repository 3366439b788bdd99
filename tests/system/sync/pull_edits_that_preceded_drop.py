#!/usr/bin/env python3
"""P9: like snapshot_omits_dropped_values.py, but the laptop catches up from the log."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from snapshots.snapshot_omits_dropped_values import catch_up_after_drop
from fleet import run_scenario

run_scenario(lambda fleet, is_control: catch_up_after_drop(fleet, uses_snapshot=False))
