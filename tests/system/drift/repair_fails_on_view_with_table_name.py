#!/usr/bin/env python3
"""OPS-11: `repair` must undo a table's rename, also if a compatibility view has taken the old name."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def run_repair(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);")
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "ALTER TABLE job RENAME TO work_order; INSERT INTO work_order VALUES (1, 'open')")
    if not is_control:
        fleet.execute_sql("laptop", "CREATE VIEW job AS SELECT * FROM work_order")
    result = fleet.run_command("repair", "laptop", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of repair ({result.stderr})")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM job", [(1, "open")])


run_scenario(run_repair)
