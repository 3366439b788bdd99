#!/usr/bin/env python3
"""P7: a depot that has been dead for 90 days, unrevoked, must not keep another's log beyond its one-day retention."""

import sys
from datetime import datetime, timedelta, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import wait_for_note
from fleet import Fleet, check_true, get_skewed_environment, run_scenario
from support.clocks import JOB_SCHEMA_SQL, stop_server
from support.depot_links import poll_until, query_log_total


def truncate_beside_dead_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.execute_sql("north", "UPDATE job SET note = 'north' WHERE id = 1")
    wait_for_note(fleet, "hq", "north")
    fleet.kill_server("north")
    if is_control:
        fleet.run_command("revoke", "hq", "north", "--key-destroyed")
    stop_server(fleet, "hq")
    later_time = (datetime.now(timezone.utc) + timedelta(days=90)).isoformat()  # No uptime accounts for this step.
    fleet.run_command("confirm-clock", "hq", later_time, environment=get_skewed_environment("+90d"))
    # All clocks run ten times as fast, because a server applies its retention once a minute.
    environment = get_skewed_environment("+90d x10") | {"FAKETIME_DONT_FAKE_MONOTONIC": "0"}
    fleet.start_server("hq", "--retention-days", "1", environment=environment)
    check_true(
        poll_until(lambda: query_log_total(fleet, "hq", "floor_offset") > 0, timeout_s=120),
        "hq has truncated no entry",
    )


run_scenario(truncate_beside_dead_depot)
