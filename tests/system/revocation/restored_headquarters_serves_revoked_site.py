#!/usr/bin/env python3
"""P8: a headquarters that has other depots must not serve a laptop whose revocation it may have lost.

Trigger: it is restored into a new directory while the other depot is down. The control restores over its directory.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def sync_revoked_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_depot("north")
    fleet.add_devices("a")
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.run_command("revoke", "hq", "a")
    fleet.kill_server("hq")
    fleet.kill_server("north")
    if not is_control:
        shutil.rmtree(fleet.root / "hq")
    fleet.run_command("restore", "hq", fleet.root / "hq.backup")
    fleet.start_server("hq")
    fleet.execute_sql("a", "INSERT INTO job VALUES (1)")
    fleet.run_command("sync", "a", expected_code=None)
    time.sleep(3)
    check_equal(fleet.query_rows("hq", "SELECT id FROM job"), [], "rows of hq")


run_scenario(sync_revoked_laptop)
