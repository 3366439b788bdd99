#!/usr/bin/env python3
"""`feed read` names the cause if it cannot write its lines.

Trigger: standard output is on a full disk. In the control the write succeeds.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.feeds import create_mirror
from support.recovery import JOB_SQL


def check_scenario(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    mirror = create_mirror(fleet, HEADQUARTERS)
    command = [fleet.launcher, "feed", "read", fleet.root / HEADQUARTERS, mirror.name]
    with open("/dev/null" if is_control else "/dev/full", "wb") as output_file:
        result = subprocess.run(command, stdout=output_file, stderr=subprocess.PIPE, text=True, timeout=300)
    expected = (0, False) if is_control else (1, True)
    check_equal((result.returncode, "error:" in result.stderr), expected, f"exit code and error ({result.stderr=})")


run_scenario(check_scenario)
