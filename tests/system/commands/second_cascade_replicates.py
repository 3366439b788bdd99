#!/usr/bin/env python3
"""OPS-10, OPS-11: a parent table is rebuilt twice. The second cascade must not delete the rows saved in between."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL, LINE_SQL, REBUILD_SQL


def rebuild_parent_twice(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + LINE_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", REBUILD_SQL)
    fleet.execute_sql("a", "INSERT INTO line VALUES (3, 1)")
    if not is_control:
        fleet.execute_sql("a", REBUILD_SQL)  # The trigger.
    fleet.run_command("repair", "a", expected_code=1)
    if not is_control:  # The outbox cannot distinguish the second cascade from a DELETE.
        check_equal(fleet.query_rows("a", "SELECT id FROM local_absent_line"), [(3,)], "local_absent_line")
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM line", [(1,), (2,), (3,)])


run_scenario(rebuild_parent_twice)
