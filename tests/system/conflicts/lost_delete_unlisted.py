#!/usr/bin/env python3
"""P9, CONFLICT-1: a DELETE that loses to another site's REPLACE is listed, however often that site saves the row."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def replace_deleted_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');")
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "DELETE FROM job WHERE id = 1")
    for state in ["done"] if is_control else ["open", "done"]:  # The trigger: two saves in separate batches.
        fleet.execute_sql("b", f"REPLACE INTO job VALUES (1, '{state}')")
        fleet.sync_device("b")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM job", [(1, "done")])
    check_equal(
        fleet.query_rows("a", "SELECT table_name, row_key, column_name FROM syncline_conflicts"),
        [("job", 1, None)],
        "a's conflicts",
    )


run_scenario(replace_deleted_row)
