#!/usr/bin/env python3
"""MERGE-2, COLLECT-2: a deleted row stays invisible while a device replays more late edits than fit one step."""

import time
from concurrent.futures import ThreadPoolExecutor
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, collect_row_clocks, run_sync
from support.page_writer import format_series


def replay_in_several_steps(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + "CREATE TABLE visit(id INTEGER PRIMARY KEY);")
    fleet.add_devices("late", "bulk", "deleter", "reader")
    clocks.execute_sql("late", "REPLACE INTO job VALUES (1, 'stale')")
    clocks.execute_sql("hq", "DELETE FROM job WHERE id = 1")
    row_count = 1000 if is_control else 500_000  # A step has at most 500,000 edits.
    clocks.execute_sql("bulk", f"{format_series(row_count)} INSERT INTO visit SELECT i FROM series")
    clocks.execute_sql("deleter", "DELETE FROM job WHERE id = 1")
    clocks.advance_time(21 * DAY_S)
    fleet.sync_device("reader")
    collect_row_clocks(clocks, "reader")
    for site in "late", "deleter", "bulk":
        fleet.sync_device(site)

    observed_rows = set()
    with ThreadPoolExecutor(1) as executor:
        sync = executor.submit(run_sync, fleet, "reader")
        while not sync.done():
            observed_rows.update(fleet.query_rows("reader", NOTE_SQL))
            time.sleep(0.01)
    check_equal(
        sorted(observed_rows), [], f"job 1 during the sync (is_snapshot_loaded={sync.result()['is_snapshot_loaded']})"
    )


run_scenario(replay_in_several_steps)
