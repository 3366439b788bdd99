#!/usr/bin/env python3
"""OPS-1, OPS-6: sync is killed while it fills the empty data.db that a client created. The next sync must fetch it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from kill_injection import kill_command_at
from support.recovery import JOB_SQL


def kill_during_fetch(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    for kill_point in ("data.db", "pwrite", 1), ("data.db", "pwrite", 30), ("data.db", "f.*sync", 1):
        (fleet.root / "a/data.db").write_bytes(b"")
        if not is_control:
            kill_command_at(fleet, kill_point, "sync", "a")  # The trigger.
        fleet.sync_device("a")
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1")
    fleet.sync_all()
    fleet.check_all_devices("SELECT price FROM job WHERE id = 1", [(11,)])


run_scenario(kill_during_fetch)
