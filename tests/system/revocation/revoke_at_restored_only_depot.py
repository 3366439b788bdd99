#!/usr/bin/env python3
"""P8, SEC-3: a restored only depot does not know a name's second enrollment.

revoke must stop that site, and no later one.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def revoke_unknown_enrollment(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)")
    fleet.join_site("a", "device")
    fleet.run_command("revoke", "hq", "a")
    shutil.rmtree(fleet.root / "a")
    (fleet.root / "a.credentials").unlink(missing_ok=True)
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.add_devices("a")
    if not is_control:
        fleet.kill_server("hq")
        shutil.rmtree(fleet.root / "hq")
        fleet.run_command("restore", "hq", fleet.root / "hq.backup")
    fleet.run_command("revoke", "hq", "a")
    if not is_control:
        fleet.start_server("hq")
    fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'revoked')")
    check_equal(
        fleet.run_command("sync", "a", expected_code=None).returncode, 1, "exit code of the revoked site's sync"
    )
    shutil.rmtree(fleet.root / "a")
    (fleet.root / "a.credentials").unlink()
    fleet.join_site("a", "device")
    fleet.sync_device("a")
    check_equal(fleet.query_rows("a", "SELECT * FROM job"), [], "rows of the third site with that name")


run_scenario(revoke_unknown_enrollment)
