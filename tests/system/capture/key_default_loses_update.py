#!/usr/bin/env python3
"""B1, CLIENT-1: UPDATE OR REPLACE turns a NULL key column into its default, the old key. The other columns must
replicate."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = """
CREATE TABLE stock(part TEXT NOT NULL, bin TEXT NOT NULL DEFAULT 'main', quantity INTEGER, PRIMARY KEY(part, bin));
INSERT INTO stock VALUES ('pump', 'main', 1);
"""
QUERY = "SELECT * FROM stock"


def update_with_null_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    bin_sql = "'main'" if is_control else "NULL"
    fleet.run_command("sql", "a", f"UPDATE OR REPLACE stock SET bin = {bin_sql}, quantity = 9", expected_code=None)
    committed_rows = fleet.query_rows("a", QUERY)
    for site in fleet.devices:
        fleet.run_command("sync", site, expected_code=None)
    fleet.check_all_devices(QUERY, committed_rows)


run_scenario(update_with_null_key)
