#!/usr/bin/env python3
"""A rebuild copies the rows with which merges have already violated a CHECK (late-edits, "Rebuilds"; S3).

Trigger: a rebuild adds NOT NULL, which is stored as a CHECK, and a late row has NULL. The next rebuild of the table, in
Prisma's form, adds an unrelated column. The control declares the same rule as `CHECK (title IS NOT NULL)`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, check_true, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, title TEXT)"
REBUILD_SQL = """
PRAGMA defer_foreign_keys=ON;
PRAGMA foreign_keys=OFF;
CREATE TABLE new_job(id INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, {columns});
INSERT INTO new_job(id, title) SELECT id, title FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
PRAGMA foreign_keys=ON;
PRAGMA defer_foreign_keys=OFF;
"""


def rebuild_twice(fleet: Fleet, is_control: bool) -> None:
    title_column = "title TEXT CHECK (title IS NOT NULL)" if is_control else "title TEXT NOT NULL"
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.execute_sql("ana", "INSERT INTO job(title) VALUES (NULL)")
    fleet.publish_migration(REBUILD_SQL.format(columns=title_column))
    fleet.sync_all()

    fleet.execute_sql(HEADQUARTERS, "INSERT INTO job VALUES (1, 'pump')")
    sql = REBUILD_SQL.format(columns=f"{title_column}, is_paid BOOLEAN NOT NULL DEFAULT false")
    migration_file = fleet.root / "migrations/V3__add_is_paid.sql"
    if not is_control:
        migration_file.write_text(sql.replace("SELECT id, title", "SELECT id, nullif(title, 'pump')"))
        fleet.run_command("migrate", HEADQUARTERS, migration_file.parent, "--yes", expected_code=1)  # It adds a NULL.
    migration_file.write_text(sql)
    result = fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of migrate ({result.stderr})")
    fleet.sync_all()
    fleet.check_all_devices("SELECT title, is_paid FROM job ORDER BY id", [("pump", 0), (None, 0)])
    violations = fleet.run_command("violations", "ana", expected_code=None).stdout
    check_true("IS NOT NULL" in violations, f"violations omits the NULL: {violations}")


run_scenario(rebuild_twice)
