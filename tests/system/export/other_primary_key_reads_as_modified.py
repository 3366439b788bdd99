#!/usr/bin/env python3
"""An unmodified export applies, or its error names the primary key that differs.

Trigger: the key of the other fleet's table has a further column. In the control it is the same.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER NOT NULL, region TEXT NOT NULL, state TEXT, PRIMARY KEY({key}));
INSERT INTO job VALUES (1, 'north', 'new');
"""


def replay_on_other_fleet(fleet: Fleet, is_control: bool) -> None:
    for site, key in ("old", "id"), ("new", "id" if is_control else "region, id"):
        with contextlib.closing(sqlite3.connect(fleet.root / f"{site}.db")) as connection:
            connection.executescript(SCHEMA_SQL.format(key=key))
        fleet.run_command("init", site, "--from", fleet.root / f"{site}.db")
    fleet.execute_sql("old", "UPDATE job SET state = 'done'")
    fleet.run_command("export", "old", fleet.root / "unsent.sql")
    error = fleet.run_command("sql", "new", "--", (fleet.root / "unsent.sql").read_text(), expected_code=None).stderr
    outcome = fleet.query_rows("new", "SELECT state FROM job"), "primary key [region, id]" in " ".join(error.split())
    check_equal(outcome, ([("done",)], False) if is_control else ([("new",)], True), f"the result ({error=})")


run_scenario(replay_on_other_fleet)
