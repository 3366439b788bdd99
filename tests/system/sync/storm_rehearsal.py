#!/usr/bin/env python3
"""P1, P2, P7: a small storm of the shipped commands converges through a migration, a pin, a fast clock and a crash.

The control kills no depot.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario


def rehearse_storm(fleet: Fleet, is_control: bool) -> None:
    directory = fleet.root / "storm"
    options = "--depots 2 --laptops 12 --scale 0.005 --window 3 --lead-time 5" + " --kill-depot" * (not is_control)
    result = subprocess.run(
        [fleet.launcher, "bench", "storm", "rehearse", "--directory", directory, *options.split()],
        env=os.environ | {"JAVA_OPTS": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC"},
        capture_output=True,
        text=True,
    )
    output = result.stderr[-1500:] + result.stdout[-500:]
    for expected in ("pinned_backlog_s count=1", "fast_clock_backlog_s count=1", "measured_laptops=4 contents=ok"):
        check_true(expected in result.stdout, f"the report lacks {expected!r}: {output}")
    for name in ("save_logged_s", "| A depot has every edit"):
        line = next((line for line in result.stdout.splitlines() if line.startswith(name)), "Infinity")
        check_true("Infinity" not in line, f"the report lacks a finite {name!r}: {output}")
    check_true((directory / "storm.svg").read_text().startswith("<svg"), "storm.svg is not an SVG document")


run_scenario(rehearse_storm)
