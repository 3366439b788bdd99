#!/usr/bin/env python3
"""B5: two of three depots boot two hours fast; their edit does not beat one that is made ten minutes later."""

from functools import partial

from k11_two_fast_depots import boot_fast_depots
from fleet import run_scenario


run_scenario(partial(boot_fast_depots, correct_depots=()))
