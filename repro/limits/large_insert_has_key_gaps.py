#!/usr/bin/env python3
"""One INSERT must get consecutive keys, as in plain SQLite, because ORMs compute its keys from the last one."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from storage.support import format_series


def insert_many_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT);")
    row_count = 10_000 if is_control else 20_000
    fleet.execute_sql("hq", f"{format_series(row_count)} INSERT INTO job(note) SELECT 'new' FROM series")
    check_equal(
        fleet.query_rows("hq", "SELECT max(id) - min(id) + 1 FROM job"), [(row_count,)], "size of the key range"
    )


run_scenario(insert_many_rows)
