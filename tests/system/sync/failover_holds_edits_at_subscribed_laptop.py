#!/usr/bin/env python3
"""After an author's failover, a subscribed laptop applies that author's edits in its next round.

Trigger: a depot is paused while the author pushes a batch, and resumes over 64 batches later.
In the control the author pushes that batch only after its failover.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.partitions import get_jobs, start_regional_fleet
from support.sync_processes import read_log, start_command

SAVE_COUNT = 40


def run_failover(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, author="northland southland", reader="southland")
    fleet.add_depot("depot")
    for site in "author", "reader":
        fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
    fleet.sync_device("author", "depot")
    start_command(fleet, "watch", "sync", "author", "--watch")
    wait_until(lambda: "Synced with" in read_log(fleet, "watch"), "the author watches a depot")
    paused_depot, other_depot = ("depot", "hq") if "Synced with depot" in read_log(fleet, "watch") else ("hq", "depot")

    def save_state(region: str, state: str, further_sql: str = "") -> None:
        """Commit one transaction on the author, and wait until `other_depot` shows it."""
        fleet.execute_sql(
            "author", f"BEGIN; UPDATE job SET state = '{state}' WHERE region = '{region}'; {further_sql} COMMIT"
        )
        wait_until(lambda: get_jobs(fleet, other_depot)[region] == state, f"{other_depot} has the state {state!r}")

    save_state("northland", "started")
    os.killpg(fleet.servers[paused_depot].pid, signal.SIGSTOP)
    if is_control:
        wait_until(lambda: read_log(fleet, "watch").count("Synced with") > 1, "the author fails over")
    save_state("southland", "started")
    for index in range(SAVE_COUNT):
        save_state("southland", f"step {index}", f"UPDATE part SET name = 'valve {index}';")
    os.killpg(fleet.servers[paused_depot].pid, signal.SIGCONT)
    wait_until(lambda: get_jobs(fleet, "depot") == get_jobs(fleet, "hq"), "the paused depot has caught up")
    time.sleep(8)
    fleet.sync_device("reader")

    save_state("northland", "done")
    save_state("southland", "done")
    for _ in range(3):
        time.sleep(2)
        print(fleet.run_command("sync", "reader").stdout.strip())
    print(fleet.run_command("quarantine", "reader").stdout)
    check_equal(get_jobs(fleet, "reader"), {"southland": "done"}, "the reader's jobs after three rounds")


run_scenario(run_failover)
