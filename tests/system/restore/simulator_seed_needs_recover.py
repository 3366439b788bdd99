#!/usr/bin/env python3
"""P1, P2, P7: a restored headquarters does not regain an edit that only laptops' snapshots have received.

A change to frames or timing changes what the seed does, so a pass does not show a fix.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def run_seed(fleet: Fleet, is_control: bool) -> None:
    seed = 62077 if is_control else 62078
    result = subprocess.run([fleet.launcher, "simulate", "--seeds", "1", "--first-seed", str(seed), "--partitioned"])
    check_equal(result.returncode, 0, f"exit code of {seed=}")


run_scenario(run_seed)
