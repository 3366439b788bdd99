#!/usr/bin/env python3
"""An INSERT above the run length gets keys with a gap. The gap is reported, RETURNING gives each key, and every row
replicates. The control stays within the run length.

Keys are assigned before the row count is known, and the key after a run belongs to another site. Plain SQLite also
leaves gaps in one INSERT, wherever AUTOINCREMENT meets an ignored row.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.page_writer import format_series


def check_gap_in_plain_sqlite() -> None:
    with contextlib.closing(sqlite3.connect(":memory:")) as plain:
        plain.execute("CREATE TABLE job(id INTEGER PRIMARY KEY AUTOINCREMENT, note TEXT UNIQUE)")
        keys = plain.execute("INSERT OR IGNORE INTO job(note) VALUES ('a'), ('a'), ('b') RETURNING id").fetchall()
    check_equal(keys, [(1,), (3,)], "keys in plain SQLite")


def insert_many_rows(fleet: Fleet, is_control: bool) -> None:
    check_gap_in_plain_sqlite()
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT);")
    fleet.add_devices("a", "b")
    row_count = 10_000 if is_control else 20_000
    with fleet.open_database("a") as connection:
        sql = f"{format_series(row_count)} INSERT INTO job(note) SELECT 'new' FROM series RETURNING id"
        keys = sorted(connection.execute(sql).fetchall())
    check_equal(len(keys), row_count, "returned key count")
    gap_count = sum(key != previous + 1 for (previous,), (key,) in zip(keys, keys[1:]))
    check_equal(gap_count > 0, not is_control, "the keys have a gap")
    check_equal(
        fleet.query_rows("a", "SELECT ifnull(sum(gap_count), 0) FROM syncline_key_gaps"), [(gap_count,)], "listed gaps"
    )
    check_equal("gap" in fleet.run_command("status", "a").stdout.lower(), not is_control, "status reports the gap")
    fleet.sync_device("a")
    fleet.sync_device("b")
    check_equal(fleet.query_rows("b", "SELECT id FROM job ORDER BY id"), keys, "replicated keys")


run_scenario(insert_many_rows)
