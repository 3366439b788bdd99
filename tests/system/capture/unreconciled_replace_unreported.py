#!/usr/bin/env python3
"""STATUS-4: a TEMP trigger ends early after a committed REPLACE. syncline_status must count the edit."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

TRIGGER_SQL = (
    "CREATE TEMP TRIGGER return_early AFTER INSERT ON job BEGIN SELECT RAISE(IGNORE) WHERE NEW.state = 'done'; END;"
)


def report_unsent_edit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');")
    fleet.add_devices("a")
    fleet.execute_sql("a", ("" if is_control else TRIGGER_SQL) + "REPLACE INTO job VALUES (1, 'done')")
    check_equal(fleet.query_rows("a", "SELECT pending_edit_count FROM syncline_status"), [(1,)], "pending_edit_count")


run_scenario(report_unsent_edit)
