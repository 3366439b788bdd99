#!/usr/bin/env python3
"""CLIENT-12, P7: a duplicate INSERT into a table with a local RAISE(FAIL) trigger must change no row, and sync must
go on."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, quantity INTEGER);
INSERT INTO part VALUES (1, 'S-1', 10), (2, 'S-2', 20);
"""
TRIGGER_SQL = """
CREATE TRIGGER local_check_quantity AFTER UPDATE ON part WHEN NEW.quantity > 1000 BEGIN
  SELECT RAISE({action}, 'quantity exceeds 1000');
END
"""
QUERY = "SELECT * FROM part ORDER BY id"


def insert_duplicate(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    expected_rows = fleet.query_rows("a", QUERY)
    fleet.run_command("sql", "a", TRIGGER_SQL.format(action="ABORT" if is_control else "FAIL"), expected_code=None)
    fleet.run_command("sql", "a", "INSERT INTO part VALUES (3, 'S-1', 5)", expected_code=1)
    exit_codes = []
    for site in ("a", "a", "a", "b", "b", "b"):
        result = fleet.run_command("sync", site, expected_code=None)
        exit_codes.append(result.returncode)
        print(f"sync {site}: exit {result.returncode}: {result.stderr[-300:]}")
    state = {
        site: (fleet.query_rows(site, QUERY), fleet.query_rows(site, "PRAGMA integrity_check"))
        for site in ("a", "b", "hq")
    }
    check_equal(
        (state, exit_codes),
        ({site: (expected_rows, [("ok",)]) for site in state}, [0] * 6),
        "rows, integrity and exit codes of sync after the refused INSERT",
    )


run_scenario(insert_duplicate)
