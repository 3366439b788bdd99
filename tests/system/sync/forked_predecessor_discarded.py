#!/usr/bin/env python3
"""P1, P2, SYNC-1: a cloned laptop's second batch applies before its first. The first must still apply."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, Proxy, format_series, start_watch, stop_server, try_sync
from fleet import Fleet, check_equal, run_scenario, wait_until

PEER_TIMEOUT_S = 18
CLONE_JOBS_SQL = "SELECT id FROM job WHERE state = 'clone'"


def pull_forked_chain(fleet: Fleet, is_control: bool) -> None:
    # A replica of a few megabytes would be compared, and repaired, after every round.
    fleet.start_headquarters(
        JOB_SQL
        + "CREATE TABLE photo(id INTEGER PRIMARY KEY, image BLOB);"
        + format_series(400)
        + "INSERT INTO photo SELECT value, randomblob(100000) FROM series"
    )
    fleet.add_depot("north")
    fleet.add_devices("original", "reader")
    fleet.copy_site("original", "clone")
    fleet.execute_sql("clone", "INSERT INTO job VALUES (3, 'clone', 30)")

    start_watch(fleet, "original", "--depot", fleet.addresses["hq"])
    for price in range(100, 110 if is_control else 170):  # The trigger: the original is over 64 batches ahead.
        fleet.execute_sql("original", f"UPDATE job SET price = {price} WHERE id = 1")
        wait_until(lambda: fleet.query_rows("hq", "SELECT price FROM job WHERE id = 1") == [(price,)], "the push")
    stop_server(fleet, "watch")
    fleet.sync_device("reader")

    fleet.execute_sql("hq", "UPDATE job SET state = 'open' WHERE id = 2")
    time.sleep(2)
    fleet.execute_sql(
        "north", "INSERT INTO photo VALUES (0, randomblob(1100000))"
    )  # Delays north's stream on a slow link.
    fleet.sync_device("clone", "north")
    wait_until(lambda: fleet.query_rows("hq", CLONE_JOBS_SQL) == [(3,)], "headquarters has the first batch")
    fleet.execute_sql("clone", "INSERT INTO job VALUES (4, 'clone', 40)")
    fleet.servers["north"].send_signal(
        signal.SIGSTOP
    )  # The clone pushes its second batch to each depot while the other is paused.
    time.sleep(PEER_TIMEOUT_S)
    try_sync(fleet, "clone", "hq")
    fleet.servers["hq"].send_signal(signal.SIGSTOP)
    fleet.servers["north"].send_signal(signal.SIGCONT)
    wait_until(lambda: "pushed 1 edit" in try_sync(fleet, "clone", "north").stdout, "north accepts the second batch")
    fleet.servers["hq"].send_signal(signal.SIGCONT)
    wait_until(lambda: try_sync(fleet, "clone", "hq").returncode == 0, "the depots reconnect")

    fleet.addresses["slow"] = Proxy(fleet.addresses["hq"], download_rate=125_000).address
    exit_codes = [try_sync(fleet, "reader", depot).returncode for depot in ("slow", "hq", "north")]
    check_equal(
        fleet.query_rows("reader", CLONE_JOBS_SQL),
        [(3,), (4,)],
        f"the clone's jobs at the reader after exit codes {exit_codes}, with the quarantine "
        f"{fleet.query_rows('reader', 'SELECT reason, edit_count FROM syncline_quarantine')}",
    )


run_scenario(pull_forked_chain)
