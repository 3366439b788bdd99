#!/usr/bin/env python3
"""P7: a value with the same flipped bit on every site is not repaired, although the log has it.

A change to frames or timing changes what the seed does, so a pass does not show a fix.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def run_seed(fleet: Fleet, is_control: bool) -> None:
    seed = 61292 if is_control else 61293
    result = subprocess.run([fleet.launcher, "simulate", "--seeds", "1", "--first-seed", str(seed)])
    check_equal(result.returncode, 0, f"exit code of {seed=}")


run_scenario(run_seed)
