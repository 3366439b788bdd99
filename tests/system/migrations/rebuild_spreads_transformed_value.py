#!/usr/bin/env python3
"""P1, P2: like rebuild_spreads_two_flipped_bits.py, in a column that a migration has transformed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from corruption.rebuild_spreads_two_flipped_bits import load_damaged_snapshot
from fleet import run_scenario

run_scenario(lambda fleet, is_control: load_damaged_snapshot(fleet, is_control, "UPDATE job SET note = lower(note);"))
