#!/usr/bin/env python3
"""P1, P7, SYNC-5: a laptop loads a snapshot after a table has grown by 4 million rows with ascending keys.

Overwritten blobs make the backlog larger than the database, so the depot always chooses the snapshot.
The control has 1 million rows.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, check_equal, check_true, run_scenario, wait_until
from support.depot_links import count_rows
from support.page_writer import check_snapshot_loaded

TRANSACTION_ROW_COUNT = 20_000
SYNC_TIMEOUT_S = 150


def load_grown_table(fleet: Fleet, is_control: bool) -> None:
    row_count = 1_000_000 if is_control else 4_000_000
    fleet.start_headquarters(
        """CREATE TABLE reading(id TEXT PRIMARY KEY, value INTEGER) WITHOUT ROWID;
                                CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);"""
    )
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "REPLACE INTO photo VALUES (1, randomblob(10000000));" * 35)
    fleet.sync_device("a")
    for start in range(0, row_count, TRANSACTION_ROW_COUNT):
        fleet.execute_sql(
            "a",
            f"""
            WITH RECURSIVE counter(id) AS (
              SELECT {start} UNION ALL SELECT id + 1 FROM counter LIMIT {TRANSACTION_ROW_COUNT})
            INSERT INTO reading SELECT printf('%036d', id), 1 FROM counter""",
        )
    fleet.sync_device("a")
    wait_until(lambda: count_rows(fleet, "hq", "reading") == row_count, "headquarters merges", 300)

    try:
        results = [
            subprocess.run(
                [fleet.launcher, "sync", fleet.root / "b", "--json"],
                text=True,
                capture_output=True,
                timeout=SYNC_TIMEOUT_S,
            )
            for _ in range(2)
        ]
    except subprocess.TimeoutExpired as timeout:
        raise PromiseViolation(f"sync did not end in {SYNC_TIMEOUT_S} s: {(timeout.stderr or b'')[-400:]!r}") from None
    check_true(
        all(result.returncode == 0 for result in results),
        f"syncs ended with {[result.stderr.splitlines()[-1:] for result in results]}",
    )
    check_equal(count_rows(fleet, "b", "reading"), row_count, "rows on the laptop")
    check_snapshot_loaded(results[0].stdout)


run_scenario(load_grown_table)
