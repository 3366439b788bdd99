#!/usr/bin/env python3
"""P8, SEC-3: at a restored headquarters, a revoke that reports success stops the site that has the name now."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def revoke_replaced_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)")
    fleet.join_site("a", "device")
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.run_command("revoke", "hq", "a")
    shutil.rmtree(fleet.root / "a")
    (fleet.root / "a.credentials").unlink(missing_ok=True)
    fleet.add_devices("a")
    fleet.kill_server("hq")
    if not is_control:
        shutil.rmtree(fleet.root / "hq")
        fleet.run_command("restore", "hq", fleet.root / "hq.backup")
    revocation = fleet.run_command("revoke", "hq", "a", expected_code=None)
    print(revocation.returncode, revocation.stdout, revocation.stderr)
    fleet.start_server("hq")
    fleet.run_command("sync", "a", expected_code=None)
    if revocation.returncode != 0:  # The operator was told, and repeats the command.
        fleet.run_command("revoke", "hq", "a")
    fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'written after the revocation')")
    check_equal(
        fleet.run_command("sync", "a", expected_code=None).returncode, 1, "exit code of the revoked site's sync"
    )


run_scenario(revoke_replaced_laptop)
