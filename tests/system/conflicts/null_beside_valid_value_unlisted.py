#!/usr/bin/env python3
"""P9, QUARANTINE-3: a late value that a transform turns into NULL is listed.

Trigger: the expression converts an adjacent value: priority 2 for 3, '19:30' for '9:30', '2026-12-11' for '2026-12-1'.
The control writes unconvertible values whose adjacent values are unconvertible too.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

MIGRATION_SQL = """
UPDATE job SET priority = CASE priority WHEN 1 THEN 10 WHEN 2 THEN 20 END, start = time(start), due = date(due);
"""


def convert_late_values(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, priority INTEGER, start TEXT, due TEXT);"
        "INSERT INTO job(id) VALUES (1), (2), (3)"
    )
    fleet.add_devices("laptop")
    assignments = ["priority=3", "start='9:30'", "due='2026-12-1'"]
    if is_control:
        assignments = ["priority=7", "start='noon'", "due='31.12.2026'"]
    for row_id, assignment in enumerate(assignments, 1):
        fleet.execute_sql("laptop", f"UPDATE job SET {assignment} WHERE id = {row_id}")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_all()
    fleet.check_all_devices("SELECT DISTINCT priority, start, due FROM job", [(None, None, None)])
    for site in ("hq", "laptop"):
        listing = fleet.run_command("quarantine", site, expected_code=None).stdout
        check_equal([text for text in assignments if text not in listing], [], f"unlisted values at site={site}")


run_scenario(convert_late_values)
