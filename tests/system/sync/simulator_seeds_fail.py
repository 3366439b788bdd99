#!/usr/bin/env python3
"""P2, P3, P9: simulator seeds that violate a promise. A change to frames or timing changes what each seed does."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def run_seeds(fleet: Fleet, is_control: bool) -> None:
    seeds = [900518] if is_control else [900119, 900161, 900360, 900377, 900616]
    command = [fleet.launcher, "simulate", "--seeds", "1", "--first-seed"]
    check_equal([seed for seed in seeds if subprocess.run([*command, str(seed)]).returncode], [], "failed seeds")


run_scenario(run_seeds)
