#!/usr/bin/env python3
"""X6, A7: missed INSERTs of two laptops stay two rows, or `repair` exits with 1.

Trigger: both repair with --reference before either syncs. The control syncs the first laptop and the reference.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, REBUILD_SQL


def repair_with_reference(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana", "ben", "spare")
    reference_file = fleet.root / "spare/data.db"
    for site in "ana", "ben":
        fleet.execute_sql(site, REBUILD_SQL + f"INSERT INTO job(state) VALUES ('{site}')")
        result = fleet.run_command("repair", site, "--reference", reference_file, expected_code=None)
        if result.returncode == 1 and "another site has inserted a row with the same key" in result.stdout:
            return
        if is_control:
            fleet.sync_device(site)
            fleet.sync_device("spare")
    fleet.sync_all()
    fleet.check_all_devices("SELECT state FROM job WHERE id > 2 ORDER BY 1", [("ana",), ("ben",)])


run_scenario(repair_with_reference)
