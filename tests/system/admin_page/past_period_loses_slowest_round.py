#!/usr/bin/env python3
"""Z6: the sync times of a past period stay the same, or the report says that the period is incomplete.

Trigger: the laptop syncs once more slowly in that hour, and then eight times. The control omits the slower round.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.admin_page import AdminServer
from support.sync_processes import JOB_SQL, Proxy
from support.clocks import HOUR_S, MachineClocks


def sync_with_download_rate(fleet: Fleet, download_rate: int) -> None:
    fleet.run_command("sync", "a", "--depot", Proxy(fleet.addresses["hq"], download_rate).address)


def read_past_period(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    clocks.advance_time(HOUR_S - int(time.time()) % HOUR_S)  # All rounds start in one hour.
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    server = AdminServer(fleet)
    sync_with_download_rate(fleet, 3000)
    wait_until(lambda: server.fetch_report()["sync_times"]["count"] == 1, "the round is listed")
    query = "to=" + server.fetch_report()["time"]
    expected_times = server.fetch_report(query)["sync_times"]
    check_true(expected_times["incomplete_device_count"] == 0, "the period is incomplete after one round")
    if not is_control:
        fleet.execute_sql("hq", "UPDATE job SET state = hex(randomblob(10000))")
        sync_with_download_rate(fleet, 3000)
    for _ in range(8):
        fleet.sync_device("a")
    times = server.fetch_report(query)["sync_times"]
    check_true(
        times["rounds"] == expected_times["rounds"] or times["incomplete_device_count"] == 1,
        f"the period had {expected_times['rounds']}, and now has {times['rounds']}",
    )


run_scenario(read_past_period)
