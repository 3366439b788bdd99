#!/usr/bin/env python3
"""P9: a cloned laptop does not list a transformed value that loses to a late edit of its original.

A change to frames or timing changes what the seed does, so a pass does not show a fix.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def run_seed(fleet: Fleet, is_control: bool) -> None:
    seed = 61045 if is_control else 61046
    result = subprocess.run([fleet.launcher, "simulate", "--seeds", "1", "--first-seed", str(seed)])
    check_equal(result.returncode, 0, f"exit code of {seed=}")


run_scenario(run_seed)
