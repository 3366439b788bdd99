#!/usr/bin/env python3
"""OPS-3: `restore` keeps a laptop's unsent edits within the default heap.

Trigger: the backup has one unsent edit, and the replaced file has an unsent UPDATE of 200,000 rows of 40 columns.
The control syncs before the backup.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import run_sync
from fleet import Fleet, check_equal, run_scenario

ROW_COUNT = 200_000
COLUMNS_SQL = ", ".join(f"c{index} INT DEFAULT 0" for index in range(40))
INSERT_SQL = f"""
WITH RECURSIVE number(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM number WHERE id < {ROW_COUNT})
INSERT INTO item(id) SELECT id FROM number
"""


def restore_with_unsent_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(f"CREATE TABLE item(id INTEGER PRIMARY KEY, {COLUMNS_SQL})")
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", INSERT_SQL)
    run_sync(fleet, "laptop")
    fleet.execute_sql("laptop", "UPDATE item SET c0 = 1 WHERE id = 1")
    if is_control:
        run_sync(fleet, "laptop")
    fleet.run_command("backup", "laptop", fleet.root / "backup")
    fleet.execute_sql("laptop", "UPDATE item SET c1 = 1")
    result = fleet.run_command("restore", "laptop", fleet.root / "backup", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of restore ({result.stderr})")
    fleet.check_all_devices("SELECT sum(c0), sum(c1) FROM item", [(1, ROW_COUNT)])


run_scenario(restore_with_unsent_edits)
