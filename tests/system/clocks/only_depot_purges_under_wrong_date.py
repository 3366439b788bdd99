#!/usr/bin/env python3
"""COLLECT-3, CONFLICT-1: an only depot that starts once with a wrong date keeps today's log and conflicts."""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, LOST_VALUE_SQL, FaketimeClocks, run_sync
from fleet import Fleet, check_equal, run_scenario, wait_until

RETENTION_CHECK_PERIOD_S = 60


def start_with_wrong_date(fleet: Fleet, is_control: bool) -> None:
    clocks = FaketimeClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "pinned")
    fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration("ALTER TABLE job ADD priority INTEGER;")
    clocks.execute_sql("hq", "UPDATE job SET note = 'hq' WHERE id = 1")
    clocks.execute_sql("a", "UPDATE job SET note = 'a' WHERE id = 1")
    run_sync(fleet, "a")
    wait_until(lambda: fleet.query_rows("hq", LOST_VALUE_SQL) == [("hq",)], "hq lists its conflict")

    error_s = 0 if is_control else 365 * DAY_S  # The trigger. The uptime shows the step, and no site confirms it.
    clocks.advance_time(error_s)
    time.sleep(RETENTION_CHECK_PERIOD_S + 10)
    clocks.advance_time(-error_s)

    result = run_sync(fleet, "pinned", expected_code=None)
    history = json.loads(fleet.run_command("history", "hq", "job", 1, "--json").stdout)
    check_equal(
        (result["pull_problem"], history["is_complete"], fleet.query_rows("hq", LOST_VALUE_SQL)),
        (None, True, [("hq",)]),
        "(pull_problem of pinned, is_complete, conflicts of hq)",
    )


run_scenario(start_with_wrong_date)
