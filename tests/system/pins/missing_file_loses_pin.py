#!/usr/bin/env python3
"""QUARANTINE-5, OPS-6: a pinned site never migrates further, and a warning names whatever a replacement did not keep.

Trigger: the pinned laptop's data.db is lost, and 'sync' fetches it again at the pinned version. The control keeps the file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL


def refetch_pinned_replica(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    fleet.run_command("pin", "laptop", 1)
    fleet.sync_all()
    if not is_control:
        (fleet.root / "laptop/data.db").unlink()
    if " pin" in fleet.run_command("sync", "laptop").stderr:
        return
    fleet.publish_migration("ALTER TABLE job DROP COLUMN price;")
    fleet.sync_all()
    status = fleet.get_status("laptop")
    check_equal((status["pinned_version"], status["schema_version"]), (1, 1), "pinned_version and schema_version")


run_scenario(refetch_pinned_replica)
