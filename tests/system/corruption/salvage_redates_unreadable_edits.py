#!/usr/bin/env python3
"""P2, MERGE-1: an edit that is recorded again from the tables must not beat a write that was made after it.

The outbox is damaged, and the later write is still unsent at the recovery. The control damages another table.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, corrupt_table


def recover_unreadable_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("b", "UPDATE job SET price = 11 WHERE id = 1")
    fleet.sync_all()
    fleet.execute_sql("a", "UPDATE job SET price = 12 WHERE id = 1; UPDATE job SET price = 21 WHERE id = 2")
    fleet.execute_sql("b", "UPDATE job SET price = 22 WHERE id = 2")
    corrupt_table(fleet, "a", "_syncline_vector" if is_control else "_syncline_outbox")
    fleet.sync_device("a")
    fleet.sync_all()
    fleet.check_all_devices("SELECT price FROM job", [(12,), (22,)])


run_scenario(recover_unreadable_edits)
