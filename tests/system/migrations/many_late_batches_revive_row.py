#!/usr/bin/env python3
"""MERGE-2, COLLECT-2: a deleted row stays invisible while a device merges over 4,000 three-week-old batches."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import (
    DAY_S,
    JOB_SCHEMA_SQL,
    NOTE_SQL,
    MachineClocks,
    Proxy,
    collect_row_clocks,
    run_sync,
    stop_server,
)
from fleet import Fleet, SetupError, check_equal, run_scenario, wait_until
from support.depot_links import wait_for_depot_links

MAX_COMMIT_COUNT = 50_000


def commit_batches(fleet: Fleet, site: str, batch_count: int) -> None:
    with fleet.open_database(site) as connection:
        for index in range(MAX_COMMIT_COUNT):
            connection.execute("UPDATE job SET note = ? WHERE id = 2", (str(index),))
            time.sleep(0.004)
            if connection.execute("SELECT max(sequence) >= ? FROM _syncline_sealed", (batch_count,)).fetchone()[0]:
                return
    raise SetupError(f"site={site} has sealed fewer than batch_count={batch_count} batches")


def merge_late_batches(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("connected")
    fleet.add_depot("isolated")
    fleet.add_devices("reader")
    wait_for_depot_links(fleet)
    for depot in "hq", "connected":  # The sides never run at the same time, which is equivalent to a partition.
        stop_server(fleet, depot)
    clocks.execute_sql("isolated", "REPLACE INTO job VALUES (1, 'stale')")
    clocks.execute_sql("hq", "DELETE FROM job WHERE id = 1")
    commit_batches(fleet, "isolated", 400 if is_control else 4010)  # The trigger.
    clocks.execute_sql("isolated", "DELETE FROM job WHERE id = 1; UPDATE job SET note = 'last' WHERE id = 2")
    stop_server(fleet, "isolated")

    clocks.advance_time(21 * DAY_S)
    for depot in "hq", "connected":
        fleet.start_server(depot)
    wait_until(
        lambda: run_sync(fleet, "reader", expected_code=None)["exit_code"] == 0
        and not fleet.query_rows("reader", NOTE_SQL),
        "reader has the DELETE",
    )
    collect_row_clocks(clocks, "reader")
    fleet.start_server("isolated")
    wait_until(lambda: fleet.query_rows("hq", "SELECT note FROM job WHERE id = 2") == [("last",)], "the partition ends")

    fleet.addresses["proxy"] = Proxy(fleet.addresses["hq"], delay_s=0.05).address
    observed_rows = set()
    with ThreadPoolExecutor(1) as executor:
        sync_result = executor.submit(run_sync, fleet, "reader", "proxy")
        while not sync_result.done():
            observed_rows.update(fleet.query_rows("reader", NOTE_SQL))
            time.sleep(0.01)
    sync_result.result()
    check_equal(
        sorted(observed_rows), [], f"job 1 during the sync (afterwards: {fleet.query_rows('reader', NOTE_SQL)})"
    )


run_scenario(merge_late_batches)
