#!/usr/bin/env python3
"""An idle watching laptop uses under 1 MB a day, keeps its connection, and delivers its next edit.

Trigger: the link has been idle for 25 seconds. The control skips the measurement.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until
from support.sync_processes import JOB_SQL, Proxy, read_log, start_watch

MAX_DAILY_BYTE_COUNT = 1_000_000
SAMPLE_S = 33


def is_sample_below_limit(proxy: Proxy) -> bool:
    start_count = sum(proxy.byte_counts.values())
    time.sleep(SAMPLE_S)
    daily_byte_count = (sum(proxy.byte_counts.values()) - start_count) * 86_400 // SAMPLE_S
    print(f"{daily_byte_count=}")
    return daily_byte_count < MAX_DAILY_BYTE_COUNT


def measure_idle_traffic(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana")
    proxy = Proxy(fleet.addresses["hq"])
    start_watch(fleet, "ana", "--depot", proxy.address)
    if not is_control:
        time.sleep(25)
        # The first comparison, which follows the round, can fall into the first sample.
        check_true(any(is_sample_below_limit(proxy) for _ in range(2)), f"the traffic is below {MAX_DAILY_BYTE_COUNT=}")
    fleet.execute_sql("ana", "UPDATE job SET state = 'done' WHERE id = 1")
    wait_until(lambda: ("done",) in fleet.query_rows("hq", "SELECT state FROM job"), "hq has the edit")
    check_equal(read_log(fleet, "watch").count("Synced with"), 1, "the number of connections")


run_scenario(measure_idle_traffic)
