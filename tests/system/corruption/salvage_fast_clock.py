#!/usr/bin/env python3
"""P5: a device with a fast clock replaces its corrupt data.db. Its edit must still lose to a later one."""

import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, get_skewed_environment, run_scenario
from support.driver_scenarios import corrupt_table


def replace_file_under_fast_clock(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');")
    fleet.add_devices("a", "b")
    fleet.sync_all()
    fast_environment = get_skewed_environment("+2h")
    fleet.run_command("sql", "a", "UPDATE job SET state = 'earlier, fast clock'", environment=fast_environment)
    if not is_control:
        corrupt_table(fleet, "a", "_syncline_vector")  # The trigger. A sync reads it before the clock check.
    result = fleet.run_command("sync", "a", expected_code=None, environment=fast_environment)
    print("sync under the fast clock: exit", result.returncode, result.stderr)
    time.sleep(2)
    fleet.execute_sql("b", "UPDATE job SET state = 'later'")
    fleet.sync_all()
    fleet.check_all_devices("SELECT state FROM job", [("later",)])


run_scenario(replace_file_under_fast_clock)
