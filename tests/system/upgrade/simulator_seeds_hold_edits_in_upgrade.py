#!/usr/bin/env python3
"""P1, P2, P7: simulator seeds that upgrade a fleet of 0.3.0 end with held edits.

A change to frames or timing changes what each seed does, so a pass does not show a fix.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_previous_launcher, run_scenario


def run_seeds(fleet: Fleet, is_control: bool) -> None:
    options = ["--previous-release", get_previous_launcher("0.3.0").parent / "build/runtime"]
    for seed in [1] if is_control else [7720068, 5502033]:
        result = subprocess.run([fleet.launcher, "simulate", "--seeds", "1", "--first-seed", str(seed), *options])
        check_equal(result.returncode, 0, f"exit code of {seed=}")


run_scenario(run_seeds)
