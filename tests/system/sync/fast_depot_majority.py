#!/usr/bin/env python3
"""B5: two of three depots boot two hours fast; their edit does not beat one that is made ten minutes later."""

import sys
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from clocks.k11_two_fast_depots import boot_fast_depots
from fleet import run_scenario


run_scenario(partial(boot_fast_depots, correct_depots=()))
