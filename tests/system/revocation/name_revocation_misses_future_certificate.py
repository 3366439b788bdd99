#!/usr/bin/env python3
"""P8, SEC-3: if `revoke` succeeds at a restored only depot, the name's present laptop must be refused.

Trigger: headquarters' clock was two hours fast during one enrollment of another site, before the backup.
The control has a correct clock.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_skewed_environment, run_scenario


def revoke_after_clock_correction(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a")
    arguments = ["--name", "other", "--depot", fleet.addresses["hq"], "--output", fleet.root / "other.credentials"]
    fleet.run_command("enroll", "hq", *arguments, environment=None if is_control else get_skewed_environment("+2h"))
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.run_command("revoke", "hq", "a")
    shutil.rmtree(fleet.root / "a")
    (fleet.root / "a.credentials").unlink()
    fleet.join_site("a", "device")
    fleet.kill_server("hq")
    shutil.rmtree(fleet.root / "hq")
    fleet.run_command("restore", "hq", fleet.root / "hq.backup")
    time.sleep(2)
    if fleet.run_command("revoke", "hq", "a", expected_code=None).returncode == 0:
        fleet.start_server("hq")
        fleet.execute_sql("a", "INSERT INTO job VALUES (1)")
        check_equal(fleet.run_command("sync", "a", expected_code=None).returncode, 1, "exit code of the revoked sync")


run_scenario(revoke_after_clock_correction)
