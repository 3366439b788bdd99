#!/usr/bin/env python3
"""SEC-3: a revoked site stops. Trigger: it runs 'sync --watch'. The control runs one 'sync'."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, LAUNCHER, Fleet, PromiseViolation, check_equal, run_scenario
from support.recovery import JOB_SQL


def watch_as_revoked_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    fleet.run_command("revoke", HEADQUARTERS, "laptop")
    command = [LAUNCHER, "sync", fleet.root / "laptop", *([] if is_control else ["--watch"])]
    for attempt in ("receives the revocation", "has the revocation"):
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        except subprocess.TimeoutExpired as error:
            raise PromiseViolation(f"the sync that {attempt} is still running") from error
        check_equal((result.returncode, "revoked" in result.stderr), (1, True), f"the sync that {attempt}")


run_scenario(watch_as_revoked_laptop)
