#!/usr/bin/env python3
"""P1, P7: an edit crosses a steady 56 kbit/s link between two depots, however long that takes.

The row has 9 MB and needs 22 minutes, so the script checks only that headquarters stores a first part of it
within 110 s. The control has 112 kbit/s.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.depot_links import (
    RateLimit,
    count_rows,
    poll_until,
    query_log_total,
    read_server_log,
    start_depots_behind_proxies,
)


def send_over_slow_link(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);")
    uplink = RateLimit()
    start_depots_behind_proxies(fleet, uplink)
    fleet.execute_sql("north", "INSERT INTO photo VALUES (1, NULL)")
    wait_until(lambda: count_rows(fleet, "hq", "photo") == 1, "the depots gossip")

    initial_entry_count = query_log_total(fleet, "hq", "head_offset")
    uplink.bytes_per_second, uplink.byte_count = 14_000 if is_control else 7_000, 0
    fleet.execute_sql("north", "INSERT INTO photo VALUES (2, randomblob(9000000))")
    has_progress = poll_until(lambda: query_log_total(fleet, "hq", "head_offset") > initial_entry_count, 110)
    disconnection_count = read_server_log(fleet, "hq").count("does not send the ranges")
    check_true(
        has_progress,
        f"headquarters received {uplink.byte_count} bytes, stored none, and closed the "
        f"working connection {disconnection_count} times",
    )


run_scenario(send_over_slow_link)
