#!/usr/bin/env python3
"""SEC-2: a served snapshot has mode 0600, and its directory 0700. The control's umask gives those modes anyway."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL


def check_snapshot_modes(fleet: Fleet, is_control: bool) -> None:
    os.umask(0o077 if is_control else 0o022)
    fleet.start_headquarters(JOB_SQL)
    fleet.join_site("laptop", "device")
    for pattern, expected_mode in ("hq/snapshots/served-*.db", "0o600"), ("*/snapshots", "0o700"):
        modes = {oct(path.stat().st_mode & 0o777) for path in fleet.root.glob(pattern)}
        check_equal(modes, {expected_mode}, f"modes of {pattern}")


run_scenario(check_snapshot_modes)
