#!/usr/bin/env python3
"""S4: `migrate` publishes a valid file that replaces a local table by a view of the same name.

Trigger: the file first creates a UNIQUE index.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.sync_processes import JOB_SQL


def replace_local_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.publish_migration("CREATE TABLE local_total(price INTEGER)")
    fleet.add_devices("migrated")
    index_sql = "" if is_control else "CREATE UNIQUE INDEX job_price ON job(price);"
    migration_file = fleet.root / "migrations/V3__view.sql"
    migration_file.write_text(index_sql + "DROP TABLE local_total; CREATE VIEW local_total AS SELECT price FROM job;")
    result = fleet.run_command("migrate", "hq", migration_file.parent, "--yes", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of migrate ({result.stderr})")
    fleet.add_devices("joined")
    fleet.sync_all()
    fleet.check_all_devices("SELECT type FROM sqlite_schema WHERE name = 'local_total'", [("view",)])


run_scenario(replace_local_table)
