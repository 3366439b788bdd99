#!/usr/bin/env python3
"""P8, SEC-3: a depot that has a revocation accepts nothing more from the revoked site.

Trigger: a restored headquarters that reaches no depot revokes a name, and a laptop carries that record to a depot on
which the name's later site has an open `sync --watch` session. In the control that site connects afterwards.
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_free_address, run_scenario, wait_until


def revoke_connected_site(fleet: Fleet, is_control: bool) -> None:
    def start_watch() -> None:
        command = [fleet.launcher, "sync", fleet.root / "a", "--watch", "--depot", fleet.addresses["north"]]
        fleet.servers["a"] = subprocess.Popen(command, start_new_session=True)

    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a", "b")
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.run_command("revoke", "hq", "a")
    shutil.rmtree(fleet.root / "a")
    (fleet.root / "a.credentials").unlink()
    fleet.join_site("a", "device")
    fleet.add_depot("north")
    start_watch()
    fleet.execute_sql("a", "INSERT INTO job VALUES (1)")
    wait_until(lambda: bool(fleet.query_rows("north", "SELECT id FROM job")), "north has id=1")
    fleet.kill_server("hq")
    shutil.rmtree(fleet.root / "hq")
    fleet.run_command("restore", "hq", fleet.root / "hq.backup")
    fleet.run_command("revoke", "hq", "a")
    fleet.addresses["hq"] = get_free_address()
    fleet.start_server("hq")
    fleet.sync_device("b")
    fleet.kill_server("hq")
    print(fleet.run_command("sync", "b", "--depot", fleet.addresses["north"], expected_code=None))
    if is_control:
        fleet.kill_server("a")
        start_watch()
    time.sleep(10)
    fleet.execute_sql("a", "INSERT INTO job VALUES (2)")
    time.sleep(10)
    check_equal(fleet.query_rows("north", "SELECT id FROM job"), [(1,)], "rows of north")


run_scenario(revoke_connected_site)
