#!/usr/bin/env python3
"""SCHEMA-10: headquarters archives the data that a migration drops.

Trigger: the dropped table was adopted with --unreplicated, so only headquarters has its rows.
The control replicates the table.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import JOB_SQL


def drop_unreplicated_table(fleet: Fleet, is_control: bool) -> None:
    with contextlib.closing(sqlite3.connect(fleet.root / "app.db")) as connection:
        connection.executescript(
            JOB_SQL + "CREATE TABLE salary(id INTEGER PRIMARY KEY, cents); INSERT INTO salary VALUES (1, 500);"
        )
    options = [] if is_control else ["--unreplicated", "salary"]
    fleet.run_command("init", HEADQUARTERS, "--from", fleet.root / "app.db", *options)
    fleet.schema_version = 1
    fleet.publish_migration("DROP TABLE salary;")
    archived_rows = []
    for archive_file in (fleet.root / HEADQUARTERS).glob("archive/V2-*.db"):
        with contextlib.closing(sqlite3.connect(archive_file)) as connection:
            archived_rows += connection.execute("SELECT * FROM salary").fetchall()
    check_equal(archived_rows, [(1, 500)], "archived rows of salary")


run_scenario(drop_unreplicated_table)
