#!/usr/bin/env python3
"""B1, OPS-11: repair must keep a committed DELETE, or list its rows so that the printed DELETE repeats it.

Trigger: an application deletes all child rows and saves a new one, and a client then rebuilds the parent table once.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, LINE_SQL, REBUILD_SQL


def replace_lines_before_rebuild(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + LINE_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "DELETE FROM line")
    if is_control:
        fleet.sync_device("a")
    fleet.execute_sql("a", "INSERT INTO line VALUES (3, 1)")
    fleet.execute_sql("a", REBUILD_SQL)
    result = fleet.run_command("repair", "a", expected_code=None)
    for line in (result.stdout + result.stderr).splitlines():
        print(line)
        suggested_sql = line.partition("pass this to `syncline sql`: ")[2]
        if suggested_sql:  # The operator knows that the application ran a DELETE.
            fleet.run_command("sql", "a", suggested_sql)
    fleet.sync_all()
    print("rows of line:", fleet.query_rows("b", "SELECT id FROM line"))
    fleet.check_all_devices("SELECT id FROM line WHERE id < 3", [])


run_scenario(replace_lines_before_rebuild)
