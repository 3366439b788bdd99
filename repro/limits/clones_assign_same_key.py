#!/usr/bin/env python3
"""P1: rows that copies of one laptop insert with assigned keys must stay separate rows.

About one pair of copies in 500 collides, so 150 copies contain such a pair. Only that pair syncs.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from storage.support import format_series
from replication.support import try_sync


ROW_COUNT = 4000


def insert_on_clones(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT);")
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
        pair = ["copy-0", "copy-1"]
    for site in pair * 2:
        try_sync(fleet, site)
    counts = fleet.query_rows(pair[0], "SELECT count(*) FROM job GROUP BY note")
    check_equal(counts, [(ROW_COUNT,)] * 2, f"job counts by author of {pair}")


run_scenario(insert_on_clones)
