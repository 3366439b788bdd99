#!/usr/bin/env python3
"""STATUS-6: `compare` waits until the depot has merged the edits that it has just confirmed."""

import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario, wait_until

MERGE_DELAY_S = 8


def compare_during_merge(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    fleet.add_devices("a")
    fleet.sync_all()
    fleet.execute_sql("a", "INSERT INTO job VALUES (1)")
    with ThreadPoolExecutor() as executor, fleet.open_database(HEADQUARTERS) as connection:
        if not is_control:
            connection.execute("BEGIN IMMEDIATE")  # The trigger: the merge is slow.
        fleet.sync_device("a")
        fleet.execute_sql("a", "INSERT INTO job VALUES (2)")
        comparison = executor.submit(fleet.run_command, "compare", "a", expected_code=None)
        wait_until(lambda: fleet.get_status("a")["pending_edit_count"] == 0, "the round of compare pushes")
        wait([comparison], MERGE_DELAY_S)
    check_equal((comparison.result().returncode, comparison.result().stderr), (0, ""), "compare")


run_scenario(compare_during_merge)
