#!/usr/bin/env python3
"""P7, B6: headquarters merges the backlog of 28 depots that reconnect at once, each with one 16 MB transaction.

The depots reach only headquarters, through a proxy that is closed while they write. An application's transaction
delays the merge until the edits have arrived. The control writes the same rows in transactions of 1 MB.
The script needs about 9 GB of memory, 4 GB of disk and three minutes.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, check_equal, get_free_address, run_scenario, wait_until
from support.depot_links import Proxy, count_rows, has_exited, poll_until, query_log_total, read_server_log

DEPOT_COUNT = 28
ROWS_PER_DEPOT = 16


def reconnect_depots(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);")
    proxy = Proxy(fleet.addresses["hq"])
    firewall = Proxy(fleet.addresses["hq"])  # The advertised address of every other depot accepts nothing.
    firewall.is_accepting = False
    fleet.kill_server("hq")
    fleet.start_server("hq", "--advertise", proxy.address)
    depots = [f"depot-{index}" for index in range(DEPOT_COUNT)]
    (fleet.root / "depots.csv").write_text("\n".join(["name", *depots]))
    fleet.run_command(
        "enroll",
        "hq",
        "--csv",
        fleet.root / "depots.csv",
        "--role",
        "depot",
        "--depot",
        proxy.address,
        "--output",
        fleet.root / "credentials",
    )

    def start_depot(depot: str) -> None:
        fleet.run_command("join", depot, "--credentials", fleet.root / f"credentials/{depot}.credentials")
        fleet.addresses[depot] = get_free_address()
        fleet.start_server(depot, "--advertise", firewall.address)

    def write_photos(depot: str) -> None:
        inserts = "INSERT INTO photo(content) VALUES (randomblob(1000000));" * ROWS_PER_DEPOT
        fleet.execute_sql(depot, inserts if is_control else f"BEGIN IMMEDIATE; {inserts} COMMIT")
        wait_until(
            lambda: fleet.query_rows(depot, "SELECT pending_edit_count FROM syncline_status") == [(0,)],
            f"{depot} logs its edits",
            120,
        )

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(start_depot, depots))
        fleet.execute_sql("hq", "INSERT INTO photo VALUES (1, NULL)")
        wait_until(lambda: all(count_rows(fleet, depot, "photo") == 1 for depot in depots), "the depots gossip", 120)
        time.sleep(5)
        proxy.is_accepting = False
        proxy.close_connections()
        list(executor.map(write_photos, depots))

    proxy.upload.bytes_per_second = 10_000_000
    proxy.download.bytes_per_second = 2_000_000  # Bounds the disk space of the run.
    expected_row_count = DEPOT_COUNT * ROWS_PER_DEPOT + 1
    with fleet.open_database("hq") as connection:
        connection.execute("BEGIN IMMEDIATE")
        proxy.is_accepting = True
        wait_until(
            lambda: query_log_total(fleet, "hq", "head_byte") >= (expected_row_count - 1) * 1_000_000,
            "headquarters receives the edits",
            240,
        )
    proxy.download.bytes_per_second = 0

    def has_finished() -> bool:
        return has_exited(fleet, "hq") or count_rows(fleet, "hq", "photo") == expected_row_count

    poll_until(has_finished, 240)
    if has_exited(fleet, "hq"):
        for depot in depots:
            fleet.kill_server(depot)
        fleet.start_server("hq")
        poll_until(has_finished, 120)
        error_count = read_server_log(fleet, "hq").count("OutOfMemoryError")
        raise PromiseViolation(
            f"{error_count} of 2 starts of headquarters ended with OutOfMemoryError; it has "
            f"{count_rows(fleet, 'hq', 'photo')} of {expected_row_count} rows"
        )
    check_equal(count_rows(fleet, "hq", "photo"), expected_row_count, "rows at headquarters")


run_scenario(reconnect_depots)
