#!/usr/bin/env python3
"""OPS-10: a tool rebuilds a parent table while a merge has left one orphaned child. The cascade must not replicate."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, REBUILD_SQL

LINE_SQL = """
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job(id) ON DELETE CASCADE);
INSERT INTO line VALUES (1, 1), (2, 1);
"""


def rebuild_parent_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + LINE_SQL)
    fleet.add_devices("a", "b")
    fleet.run_command("sql", "a", "INSERT INTO line VALUES (3, 2)")
    if not is_control:
        fleet.run_command("sql", "b", "DELETE FROM job WHERE id = 2")  # Concurrent, so line 3 becomes an orphan.
    fleet.sync_all()
    fleet.execute_sql("a", REBUILD_SQL)
    fleet.run_command("sync", "a", expected_code=None)
    fleet.run_command("repair", "a", expected_code=1)
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM line", [(1,), (2,), (3,)])


run_scenario(rebuild_parent_table)
