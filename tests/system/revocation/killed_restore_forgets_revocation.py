#!/usr/bin/env python3
"""P8, OPS-1, OPS-3: `restore` over the only depot is killed and repeated. A laptop revoked since the backup stays
refused."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, stop_server, try_sync
from fleet import Fleet, check_equal, run_scenario
from kill_injection import kill_command_at


def repeat_killed_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("revoked")
    fleet.sync_all()
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.run_command("revoke", "hq", "revoked")
    stop_server(fleet, "hq")
    if not is_control:  # The trigger: SIGKILL while control.db is overwritten.
        kill_command_at(fleet, ("control.db", "pwrite", 2), "restore", "hq", fleet.root / "hq.backup")
    result = fleet.run_command("restore", "hq", fleet.root / "hq.backup")
    print("restore:", result.stdout, result.stderr)
    fleet.start_server("hq")
    fleet.execute_sql("hq", "INSERT INTO job VALUES (3, 'after the revocation', 30)")
    try_sync(fleet, "revoked")
    check_equal(fleet.query_rows("revoked", "SELECT state FROM job WHERE id = 3"), [], "new jobs on the revoked laptop")


run_scenario(repeat_killed_restore)
