#!/usr/bin/env python3
"""P2, OPS-7: a page of _syncline_commit_point is damaged. The readable unsent edits must keep their times.

The control damages another table. With --outbox the records are unreadable, and status must report a loss.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, corrupt_table


def replace_file_with_conflicts(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("b", "UPDATE job SET price = 11 WHERE id = 1")
    fleet.sync_device("b")
    fleet.execute_sql("a", "UPDATE job SET price = 12 WHERE id = 1; UPDATE job SET price = 21 WHERE id = 2")
    fleet.execute_sql("b", "UPDATE job SET price = 22 WHERE id = 2")
    table_name = "_syncline_outbox" if "--outbox" in sys.argv else "_syncline_commit_point"
    corrupt_table(fleet, "a", "job" if is_control else table_name)
    fleet.sync_device("a")
    fleet.sync_all()
    if "--outbox" not in sys.argv or "corrupt-1" not in str(fleet.get_status("a")):
        fleet.check_all_devices("SELECT price FROM job", [(12,), (22,)])


run_scenario(replace_file_with_conflicts)
