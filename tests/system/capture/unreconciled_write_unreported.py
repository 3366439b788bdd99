#!/usr/bin/env python3
"""STATUS-4: a TEMP trigger ends early after a committed UPDATE. The status must count the edit."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

TRIGGER_SQL = (
    "CREATE TEMP TRIGGER return_early AFTER UPDATE ON job BEGIN SELECT RAISE(IGNORE) WHERE NEW.state = 'done'; END;"
)


def report_unsent_edit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');")
    fleet.add_devices("a")
    fleet.execute_sql("a", ("" if is_control else TRIGGER_SQL) + "UPDATE job SET state = 'done'")
    check_equal(fleet.get_status("a")["pending_edit_count"], 1, "pending_edit_count")


run_scenario(report_unsent_edit)
