#!/usr/bin/env python3
"""P7: a depot survives the catch-up of a laptop on a 35 Mbit/s link that lacks rows of 30 MB in three tables.

Overwritten rows make the backlog larger than the database, so the laptop asks for the snapshot's changed rows.
The control has no rate limit, so it downloads the whole snapshot.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.depot_links import Proxy, RateLimit, count_rows, has_exited, poll_until, read_server_log
from support.page_writer import check_snapshot_loaded

TABLES = ("photo", "video", "drawing")
ROWS_PER_TABLE = 3
VALUE_BYTES = 30_000_000


def catch_up_from_changed_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "".join(f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, content BLOB);" for table in TABLES)
    )
    fleet.add_devices("a", "b")
    for row_count in (1, ROWS_PER_TABLE):
        for key in range(1, row_count + 1):
            for table in TABLES:
                fleet.execute_sql("a", f"REPLACE INTO {table} VALUES ({key}, randomblob({VALUE_BYTES}))")
        fleet.sync_device("a")
    wait_until(lambda: count_rows(fleet, "hq", TABLES[-1]) == ROWS_PER_TABLE, "headquarters merges", 180)

    proxy = Proxy(fleet.addresses["hq"], download=RateLimit(None if is_control else 4_400_000))
    for _ in range(2):
        result = fleet.run_command("sync", "b", "--depot", proxy.address, "--json", expected_code=None)
        if result.returncode == 0:
            break
        if poll_until(lambda: has_exited(fleet, "hq"), 5):
            fleet.start_server("hq")
    check_equal(
        read_server_log(fleet, "hq").count("Terminating due to java.lang.OutOfMemoryError"),
        0,
        "exits of the depot during two syncs",
    )
    check_equal(
        [count_rows(fleet, "b", table) for table in TABLES], [ROWS_PER_TABLE] * len(TABLES), "rows on the laptop"
    )
    check_snapshot_loaded(result.stdout)


run_scenario(catch_up_from_changed_rows)
