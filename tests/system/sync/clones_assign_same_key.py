#!/usr/bin/env python3
"""P9: if copies of one laptop assign the same keys, each row that lost is listed whole, and the copies are reported.

Two offline copies of one file have equal state, so their keys can differ only by chance. Those of plain SQLite never do.
About one pair of copies in 500 collides, so 150 copies contain such a pair. Only that pair syncs.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, check_open_promise, check_true, run_scenario
from support.page_writer import format_series
from support.sync_processes import try_sync


ROW_COUNT = 4000
SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT, state TEXT DEFAULT 'new', price INTEGER);"


def assign_plain_key() -> int:
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.execute(SCHEMA_SQL)
        return connection.execute("INSERT INTO job DEFAULT VALUES").lastrowid


def insert_on_clones(fleet: Fleet, is_control: bool) -> None:
    check_equal(assign_plain_key(), assign_plain_key(), "keys of two equal plain databases")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    first_keys: dict[str, int] = {}
    for index, original in enumerate(["a", "b"] if is_control else ["a"] * 150):
        site = f"copy-{index}"
        fleet.copy_site(original, site)
        fleet.execute_sql(site, f"{format_series(ROW_COUNT)} INSERT INTO job(note) SELECT '{site}' FROM series")
        [(first_keys[site],)] = fleet.query_rows(site, "SELECT min(id) FROM job")
        pair = [other for other, key in first_keys.items() if abs(key - first_keys[site]) < ROW_COUNT][-2:]
        if len(pair) == 2:
            break
    else:
        if not is_control:
            raise SetupError("no two copies have assigned the same key")
        pair = ["copy-0", "copy-1"]
    saved_rows = {site: set(fleet.query_rows(site, "SELECT * FROM job")) for site in pair}
    for site in pair * 2:
        try_sync(fleet, site)
    for site in pair:
        lost_values: dict[int, dict[str, object]] = {}
        for key, column, value in fleet.query_rows(
            site, "SELECT row_key, column_name, lost_value FROM syncline_conflicts WHERE kind = 'duplicate_key'"
        ):
            lost_values.setdefault(key, {})[column] = value
        listed_rows = {(key, row["note"], row["state"], row["price"]) for key, row in lost_values.items()}
        lost_rows = set.union(*saved_rows.values()) - set(fleet.query_rows(site, "SELECT * FROM job"))
        check_true(listed_rows == lost_rows, f"{site} lists {len(listed_rows)} rows, and {len(lost_rows)} are lost")
        check_equal(bool(lost_rows), not is_control, f"whether {site} lacks rows")
        check_open_promise(not lost_rows, f"{site} lacks {len(lost_rows)} saved rows")
        warnings = str(fleet.get_status(site)["warnings"])
        check_equal("another copy of this site" in warnings, not is_control, f"warning of {site}")


run_scenario(insert_on_clones)
