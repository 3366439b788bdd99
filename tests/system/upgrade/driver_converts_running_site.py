#!/usr/bin/env python3
"""UPGRADE-1: the new JDBC driver must not convert data.db while 'sync --watch' of release 0.5.0 runs."""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, LAUNCHER, check_equal, get_previous_launcher, run_scenario, wait_until
from support.recovery import JOB_SQL, start_driver_client

PUSH_TIMEOUT_S = 20
PRICE_QUERY = "SELECT price FROM job WHERE id = 1"


def connect_beside_previous_release(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.5.0")
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    fleet.servers["watch"] = subprocess.Popen(
        [fleet.launcher, "sync", fleet.root / "a", "--watch"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1")
    wait_until(lambda: fleet.query_rows(HEADQUARTERS, PRICE_QUERY) == [(11,)], "the watching device pushes")
    start_driver_client(fleet, "a", fleet.launcher if is_control else LAUNCHER).communicate("SELECT 1\n")

    fleet.execute_sql("a", "UPDATE job SET price = 12 WHERE id = 1")
    deadline = time.monotonic() + PUSH_TIMEOUT_S
    while fleet.query_rows(HEADQUARTERS, PRICE_QUERY) != [(12,)] and time.monotonic() < deadline:
        time.sleep(0.5)
    check_equal(fleet.query_rows(HEADQUARTERS, PRICE_QUERY), [(12,)], "the watching device still pushes")


run_scenario(connect_beside_previous_release)
