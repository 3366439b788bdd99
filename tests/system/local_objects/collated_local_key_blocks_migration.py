#!/usr/bin/env python3
"""SCHEMA-5: a DROP COLUMN that plain SQLite accepts, and that changes no local table, is published.

Trigger: headquarters has a local WITHOUT ROWID table with an application's collation in its key and an ON DELETE action on
the altered table. 'migrate' tries to count and archive it. The control uses a built-in collation.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import JOB_SQL


def drop_column_of_parent(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    collation = "NOCASE" if is_control else "LOCALIZED"
    with fleet.open_database(HEADQUARTERS) as connection:
        connection.create_collation("LOCALIZED", lambda left, right: (left > right) - (left < right))
        connection.executescript(
            f"CREATE TABLE local_tag(name TEXT COLLATE {collation} PRIMARY KEY,"
            " job_id REFERENCES job ON DELETE CASCADE) WITHOUT ROWID; INSERT INTO local_tag VALUES ('urgent', 1)"
        )
    (fleet.root / "migrations/V2__drop.sql").write_text("ALTER TABLE job DROP COLUMN price;")
    result = fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of migrate ({result.stderr})")


run_scenario(drop_column_of_parent)
