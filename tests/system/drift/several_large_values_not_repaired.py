#!/usr/bin/env python3
"""OPS-9: `compare --keep depot` repairs a row in which two values of 25 MB are damaged. The control's have 25 kB."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario
from support.row_history import execute_without_triggers

MARKERS_SQL = "SELECT substr(draft, 1, 8), substr(final, 1, 8) FROM report"


def repair_two_large_values(fleet: Fleet, is_control: bool) -> None:
    value_sql = f"printf('marker-0%.{25_000 if is_control else 25_000_000}c', 'x')"
    fleet.start_headquarters(
        f"""CREATE TABLE report(id INTEGER PRIMARY KEY, draft TEXT, final TEXT NOT NULL);
        INSERT INTO report VALUES (1, {value_sql}, {value_sql})"""
    )
    fleet.add_devices("a")
    fleet.execute_sql("a", "PRAGMA wal_checkpoint(TRUNCATE)")
    database_file = fleet.root / "a" / "data.db"
    database_file.write_bytes(database_file.read_bytes().replace(b"marker-0", b"marker-1"))
    if fleet.query_rows("a", MARKERS_SQL) != [("marker-1", "marker-1")]:
        raise SetupError("the columns draft and final are not both damaged")
    fleet.run_command("compare", "a", "--keep", "depot", expected_code=None)
    check_equal(fleet.query_rows("a", MARKERS_SQL), [("marker-0", "marker-0")], "the markers")
    execute_without_triggers(fleet, "a", "DELETE FROM report")
    fleet.run_command("compare", "a", "--keep", "depot")
    check_equal(fleet.query_rows("a", MARKERS_SQL), [("marker-0", "marker-0")], "the markers of the restored row")


run_scenario(repair_two_large_values)
