#!/usr/bin/env python3
"""P7, OPS-1: a depot that is killed and restarted serves again, also while a tunnel still delivers its earlier output.

The link has 256 kbit/s and is carrying a 1 MB row. The control kills the depot while the link is idle.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.depot_links import (
    BufferingProxy,
    RateLimit,
    count_rows,
    has_exited,
    poll_until,
    read_server_log,
    start_depots_behind_proxies,
)


def restart_depot_behind_tunnel(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);")
    uplink = RateLimit()
    start_depots_behind_proxies(fleet, uplink, BufferingProxy)
    fleet.execute_sql("north", "INSERT INTO photo VALUES (1, NULL)")
    wait_until(lambda: count_rows(fleet, "hq", "photo") == 1, "the depots gossip")

    uplink.bytes_per_second, uplink.byte_count = 32_000, 0
    if not is_control:
        fleet.execute_sql("north", "INSERT INTO photo VALUES (2, randomblob(1000000))")
        wait_until(lambda: uplink.byte_count > 30_000, "the transfer starts")
    time.sleep(1)
    fleet.kill_server("north")
    fleet.start_server("north", "--advertise", fleet.addresses["north_proxy"])
    check_true(
        not poll_until(lambda: has_exited(fleet, "north"), 30),
        f"the only running copy of north exited with {fleet.servers['north'].returncode}: "
        f"{read_server_log(fleet, 'north').splitlines()[-1]}",
    )


run_scenario(restart_depot_behind_tunnel)
