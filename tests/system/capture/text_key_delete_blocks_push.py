#!/usr/bin/env python3
"""B1, P7: SQLite 3.40 deletes a row whose TEXT key an indexed INTEGER column can reference. Later edits must still
be sent."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(number TEXT PRIMARY KEY, name TEXT);
CREATE TABLE line(id INTEGER PRIMARY KEY, part_number {child_type} REFERENCES part(number), quantity INTEGER);
CREATE INDEX line_part ON line(part_number);
INSERT INTO part VALUES ('1001', 'pump'), ('1002', 'valve');
"""


def delete_unreferenced_parent(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL.format(child_type="TEXT" if is_control else "INTEGER"))
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "PRAGMA foreign_keys = ON; DELETE FROM part WHERE number = '1002'")
    fleet.run_command("sync", "a", expected_code=None)
    fleet.run_command("sql", "a", "INSERT INTO line VALUES (1, '1001', 5)")
    for command in ("sync", "repair", "sync"):
        result = fleet.run_command(command, "a", expected_code=None)
        print(f"{command} a: exit {result.returncode}: {' '.join((result.stderr or result.stdout).split())[-200:]}")
    fleet.sync_device("b")
    check_equal(
        (fleet.query_rows("b", "SELECT number FROM part"), fleet.query_rows("b", "SELECT id FROM line")),
        ([("1001",)], [(1,)]),
        "parts and lines at b",
    )


run_scenario(delete_unreferenced_parent)
