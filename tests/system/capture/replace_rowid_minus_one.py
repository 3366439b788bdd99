#!/usr/bin/env python3
"""B2, MERGE-6: REPLACE removes the row with the hidden rowid -1. Every site must delete it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

QUERY = "SELECT code FROM part ORDER BY code"


def replace_by_rowid(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(code TEXT PRIMARY KEY, name TEXT)")
    fleet.add_devices("a", "b")
    for code in ("P-1", "P-2"):
        fleet.run_command(
            "sql",
            "a",
            f"REPLACE INTO part(rowid, code) VALUES ({-2 if is_control else -1}, '{code}')",
            expected_code=None,
        )
    committed_rows = fleet.query_rows("a", QUERY)
    for site in fleet.devices:
        fleet.run_command("sync", site, expected_code=None)
    fleet.check_all_devices(QUERY, committed_rows)


run_scenario(replace_by_rowid)
