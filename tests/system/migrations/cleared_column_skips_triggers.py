#!/usr/bin/env python3
"""SCHEMA-5, MERGE-6: `UPDATE job SET notes = NULL` on a table above 5 MB fires the local triggers of its full-text index.

The control has a small table.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.large_data import SEARCH_SQL, format_series


def clear_indexed_column(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"""CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT, padding BLOB);
        {format_series(100 if is_control else 10_000)} INSERT INTO job SELECT i, 'gate code ' || i, zeroblob(1000) FROM series"""
    )
    fleet.add_devices("a")
    fleet.execute_sql("a", SEARCH_SQL)
    fleet.publish_migration("UPDATE job SET notes = NULL;")
    fleet.sync_all()
    fleet.check_all_devices("SELECT count(notes), (SELECT count(*) FROM local_search('gate')) FROM job", [(0, 0)])


run_scenario(clear_indexed_column)
