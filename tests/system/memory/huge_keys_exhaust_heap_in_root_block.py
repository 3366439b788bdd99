#!/usr/bin/env python3
"""P7: no edit stops sync. A key above 100 KiB is refused, because the root blocks of the row clocks would repeat it.

Keys at the limit sync although they exceed the heap together. The control has short keys.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from memory.ignored_long_keys_exhaust_heap import check_key_sync
from fleet import Fleet, PromiseViolation, check_true, run_scenario

MAX_KEY_LENGTH = 100 << 10


def insert_huge_keys(fleet: Fleet, is_control: bool) -> None:
    check_key_sync(
        fleet, key_length=16 if is_control else MAX_KEY_LENGTH, row_count=2_000, is_ignored=False, heap_megabytes=192
    )
    key_sql = f"printf('%.*c', {MAX_KEY_LENGTH + 1}, 'k')"
    for sql in f"INSERT INTO page VALUES ({key_sql}, 'v')", f"UPDATE page SET url = {key_sql} WHERE url = 'home'":
        try:
            fleet.execute_sql("laptop", sql)
        except sqlite3.IntegrityError as error:
            check_true("a key is limited to 100 KiB" in str(error), f"unexpected error: {error}")
        else:
            raise PromiseViolation(f"accepted: {sql}")


run_scenario(insert_huge_keys)
