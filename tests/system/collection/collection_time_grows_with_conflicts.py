#!/usr/bin/env python3
"""A8, G1: the time for which collection holds the write lock must not follow the product of row clocks and conflicts.

Twelve days earlier, the laptop and headquarters updated the same ROW_COUNT rows, so the watcher now collects row clocks.
Trigger: both wrote the same columns, so the laptop lists conflicts for each row. In the control the columns differ.
"""

import os
import sqlite3
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.clocks import DAY_S, MachineClocks
from support.large_data import format_series
from support.sync_processes import start_watch

ROW_COUNT = int(os.getenv("ROW_COUNT", 300_000))
MAX_DURATION_S = 120
MAX_TOTAL_WAIT_S = 5
IDLE_DURATION_S = 10
SCHEMA_SQL = f"""
CREATE TABLE job(id TEXT PRIMARY KEY, state TEXT, owner TEXT, note TEXT, tag TEXT);
{format_series(ROW_COUNT)} INSERT INTO job(id) SELECT lower(hex(randomblob(16))) FROM series;
CREATE TABLE visit(id INTEGER PRIMARY KEY);
"""


def save_during_collection(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    clocks.report_synchronized_time("hq")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    clocks.execute_sql("ana", "UPDATE job SET state = 'done', owner = 'ana'")
    clocks.execute_sql(
        "hq", f"UPDATE job SET {'(note, tag)' if is_control else '(state, owner)'} = ('archived', 'office')"
    )
    for _ in range(2):
        fleet.sync_device("ana")
    clocks.advance_time(12 * DAY_S)
    clocks.execute_sql("ana", "INSERT INTO visit DEFAULT VALUES")
    fleet.environment = clocks.get_environment("ana")
    start_watch(fleet, "ana")
    start_time = blocked_time = time.monotonic()
    failure_count, waits_s = 0, []
    with fleet.open_database("ana") as connection:
        connection.execute("PRAGMA busy_timeout = 3000")
        while (save_time := time.monotonic()) < min(start_time + MAX_DURATION_S, blocked_time + IDLE_DURATION_S):
            try:
                # This process has no shifted clock, so it takes the write lock without writing a row.
                connection.executescript("BEGIN IMMEDIATE; COMMIT")
            except sqlite3.OperationalError:
                failure_count += 1
            waits_s.append(time.monotonic() - save_time)
            if waits_s[-1] > 0.01:
                blocked_time = time.monotonic()
            time.sleep(0.2)
    summary = f"{failure_count=} max_wait_s={max(waits_s):.1f} total_wait_s={sum(waits_s):.0f} last_wait_after_s={blocked_time - start_time:.0f}"
    print(summary)
    check_true(
        sum(waits_s) <= MAX_TOTAL_WAIT_S,
        f"an idle watcher blocked BEGIN IMMEDIATE for over {MAX_TOTAL_WAIT_S} s: {summary}",
    )


run_scenario(save_during_collection)
