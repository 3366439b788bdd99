#!/usr/bin/env python3
"""QUARANTINE-5, OPS-7: the replacement of a corrupt data.db keeps the pin.

Trigger: the first page of the pinned laptop's data.db is zeroed. The file 'pin' is intact. The control deletes data.db.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL


def replace_pinned_replica(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    fleet.run_command("pin", "laptop", 1)
    fleet.sync_all()
    if is_control:
        (fleet.root / "laptop/data.db").unlink()
    else:
        with open(fleet.root / "laptop/data.db", "r+b") as database_file:
            database_file.write(bytes(4096))
    fleet.sync_all()
    fleet.publish_migration("ALTER TABLE job DROP COLUMN price;")
    fleet.sync_all()
    status = fleet.get_status("laptop")
    check_equal((status["pinned_version"], status["schema_version"]), (1, 1), "pinned_version and schema_version")


run_scenario(replace_pinned_replica)
