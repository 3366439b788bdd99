#!/usr/bin/env python3
"""SCHEMA-1, SCHEMA-15: an --unreplicated table stays local, or init reports why it cannot.

Trigger: the option's value names no table, as with a comma-separated list or a misspelling.
The control repeats the option for each table.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, run_scenario
from support.recovery import JOB_SQL


PRIVATE_SQL = """
CREATE TABLE salary(id INTEGER PRIMARY KEY, cents INTEGER);
CREATE TABLE bonus(id INTEGER PRIMARY KEY, cents INTEGER);
INSERT INTO salary VALUES (1, 500);
"""


def adopt_with_unreplicated_tables(fleet: Fleet, is_control: bool) -> None:
    with contextlib.closing(sqlite3.connect(fleet.root / "app.db")) as connection:
        connection.executescript(JOB_SQL + PRIVATE_SQL)
    options = ["--unreplicated=salary", "--unreplicated=bonus"] if is_control else ["--unreplicated=salary,bonus"]
    result = fleet.run_command("init", HEADQUARTERS, "--from", fleet.root / "app.db", *options, expected_code=None)
    if result.returncode != 0 and "salary,bonus" in result.stderr:
        return
    fleet.start_server(HEADQUARTERS)
    fleet.add_devices("laptop")
    fleet.check_all_devices("SELECT * FROM salary", [])


run_scenario(adopt_with_unreplicated_tables)
