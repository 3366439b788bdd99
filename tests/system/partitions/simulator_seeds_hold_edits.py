#!/usr/bin/env python3
"""P2, P7, P9: partitioned simulator seeds end with held edits or omit a conflict.

A change to frames or timing changes what each seed does, so a pass does not show a fix.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def run_seeds(fleet: Fleet, is_control: bool) -> None:
    options = ["--partitioned"]
    for seed in [7710001] if is_control else [7710049, 7710132, 7710066, 7710093, 5501005]:
        result = subprocess.run([fleet.launcher, "simulate", "--seeds", "1", "--first-seed", str(seed), *options])
        check_equal(result.returncode, 0, f"exit code of {seed=}")


run_scenario(run_seeds)
