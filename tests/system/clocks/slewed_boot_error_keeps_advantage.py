#!/usr/bin/env python3
"""P5, B8: a refused tablet that booted with a fast clock and is corrected by slewing gains nothing."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import slew_fast_clock
from fleet import run_scenario

run_scenario(lambda fleet, is_control: slew_fast_clock(fleet, is_control, boots_with_error=True))
