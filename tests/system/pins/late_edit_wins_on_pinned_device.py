#!/usr/bin/env python3
"""P2: a late edit must not show over a later value, even briefly, on a pinned device with corrupt row clocks."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from migrations.late_edit_wins_without_clock_block import merge_beside_corrupt_block
from fleet import run_scenario

run_scenario(lambda fleet, is_control: merge_beside_corrupt_block(fleet, is_control, is_pinned=True))
