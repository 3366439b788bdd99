#!/usr/bin/env python3
"""CLIENT-12: as in SQLite, REPLACE on a UNIQUE column must fire no DELETE trigger without recursive_triggers.

Trigger: the DELETE trigger is TEMP. The control defines it in the replicated schema.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


SCHEMA_SQL = """
CREATE TABLE meter(id INTEGER PRIMARY KEY, serial TEXT UNIQUE);
CREATE TABLE reading(id INTEGER PRIMARY KEY, serial TEXT);
INSERT INTO meter VALUES (1, 'A');
INSERT INTO reading VALUES (1, 'A');
"""
TRIGGER_SQL = "TRIGGER meter_delete AFTER DELETE ON meter BEGIN DELETE FROM reading WHERE serial = old.serial; END;"


def replace_unique_value(fleet: Fleet, is_control: bool, uses_plain_client: bool = False) -> None:
    fleet.start_headquarters(SCHEMA_SQL + (f"CREATE {TRIGGER_SQL}" if is_control else ""))
    fleet.add_devices("a", "b")
    script = ("" if is_control else f"CREATE TEMP {TRIGGER_SQL}") + "REPLACE INTO meter VALUES (2, 'A');"
    if uses_plain_client:
        fleet.execute_sql("a", script)
    else:
        fleet.run_command("sql", "a", script)
    fleet.sync_all()
    with contextlib.closing(sqlite3.connect(fleet.root / "base.db")) as reference:
        reference.executescript(script)
        fleet.check_all_devices("SELECT * FROM reading", reference.execute("SELECT * FROM reading").fetchall())


if __name__ == "__main__":
    run_scenario(replace_unique_value)
