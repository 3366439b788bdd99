#!/usr/bin/env python3
"""STATUS-5: `fleet --not-synced-since TIME` lists a laptop that still holds an edit made before TIME.

The edit is committed during a slow pull, whose round ends after TIME. The control commits it before the round.
"""

import json
import subprocess
import sys
import time
from datetime import datetime, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_true, run_scenario, wait_until
from support.depot_links import Proxy, RateLimit, count_rows, poll_until


def commit_during_round(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        """CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);
                                CREATE TABLE invoice(id INTEGER PRIMARY KEY, amount INTEGER);"""
    )
    fleet.add_devices("a")
    fleet.execute_sql("hq", "INSERT INTO photo VALUES (1, randomblob(2000000))")
    insert_sql = "INSERT INTO invoice VALUES (1, 100)"
    if is_control:
        fleet.execute_sql("a", insert_sql)
    proxy = Proxy(fleet.addresses["hq"], download=RateLimit(100_000))
    with subprocess.Popen(
        [fleet.launcher, "sync", fleet.root / "a", "--depot", proxy.address],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    ) as sync:
        wait_until(lambda: proxy.download.byte_count > 800_000, "the pull runs")
        if not is_control:
            fleet.execute_sql("a", insert_sql)
        time.sleep(2)
        cutoff_time = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    if sync.returncode != 0:
        raise SetupError(f"sync exited with {sync.returncode}")

    is_delivered = poll_until(lambda: count_rows(fleet, "hq", "invoice") == 1, 5)
    report = json.loads(fleet.run_command("fleet", "hq", "--not-synced-since", cutoff_time, "--json").stdout)
    check_true(
        is_delivered or "a" in [site["name"] for site in report["sites"]],
        f"the laptop is not listed, although {fleet.get_status('a')['pending_edit_count']} edit from before "
        f"{cutoff_time} is on no depot",
    )


run_scenario(commit_during_round)
