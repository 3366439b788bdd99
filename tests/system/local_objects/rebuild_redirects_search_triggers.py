#!/usr/bin/env python3
"""O2: a table keeps its local triggers through a rebuild, so its full-text index finds the rows that are written later.

Trigger: the rebuild moves the indexed column's values to another column, and leaves the indexed column empty.
The control copies the values to both columns.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.sample_schemas import FULL_TEXT_MIGRATION

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT); INSERT INTO job VALUES (1, 'pump');"
REBUILD_SQL = """
CREATE TABLE new_job(id INTEGER PRIMARY KEY, notes TEXT, legacy_notes TEXT);
INSERT INTO new_job(id, legacy_notes{columns}) SELECT id, notes{columns} FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""


def move_indexed_values(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.publish_migration(FULL_TEXT_MIGRATION)
    (fleet.root / "migrations/V3__rebuild.sql").write_text(REBUILD_SQL.format(columns=", notes" if is_control else ""))
    result = fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)
    if not is_control and result.returncode == 1 and "local_search" in result.stderr:
        return
    check_equal(result.returncode, 0, f"the exit code of migrate ({result.stderr})")
    fleet.sync_all()
    fleet.execute_sql("a", "INSERT INTO job(id, notes) VALUES (2, 'valve')")
    fleet.sync_all()
    fleet.check_all_devices("SELECT rowid FROM local_search('valve')", [(2,)])


run_scenario(move_indexed_values)
