#!/usr/bin/env python3
"""CONFLICT-1: a laptop lists the same conflicts whether it catches up from the log or from a snapshot.

Two laptops lose an update, and replace the rows that a third site has replaced before. In the control both use the log.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import catch_up_device
from fleet import Fleet, check_equal, run_scenario
from support.clocks import PHOTO_SCHEMA_SQL

SITES = ["by_log", "by_snapshot"]


def compare_conflict_lists(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE task(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO task VALUES (0, ''), (1, '');"
        "CREATE TABLE line(id INTEGER PRIMARY KEY, task_id INT); INSERT INTO line VALUES (1, 0), (2, 1);"
        + PHOTO_SCHEMA_SQL
    )
    fleet.add_devices("other", *SITES)
    for task_id, site in enumerate(SITES):
        replace_sql = (
            f"BEGIN; DELETE FROM line WHERE task_id = {task_id}; INSERT INTO line(task_id) VALUES ({task_id}); COMMIT"
        )
        fleet.execute_sql(site, f"UPDATE task SET note = 'lost' WHERE id = {task_id}")
        fleet.execute_sql("other", f"UPDATE task SET note = 'winner' WHERE id = {task_id}; {replace_sql}")
        fleet.execute_sql(site, replace_sql)
    fleet.sync_device("other")
    for site in SITES:
        catch_up_device(fleet, site, author="other", uses_snapshot=site == "by_snapshot" and not is_control)
        conflicts = fleet.query_rows(site, "SELECT kind, lost_value FROM syncline_conflicts")
        check_equal(conflicts, [("overwritten", "lost")], f"conflicts of {site}")


run_scenario(compare_conflict_lists)
