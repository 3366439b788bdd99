#!/usr/bin/env python3
"""CONFLICT-1: a write whose earliest successor had seen it is no conflict, whatever the order of arrival.

Trigger: that successor's author had collected the row clock, and a later unaware write arrives first.
In the control the two writes arrive in timestamp order.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import DAY_S, FaketimeClocks, JOB_SCHEMA_SQL, LOST_VALUE_SQL


def overwrite_collected_write(fleet: Fleet, is_control: bool) -> None:
    clocks = FaketimeClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("author", "online", "offline")
    clocks.execute_sql("author", "UPDATE job SET note = 'first' WHERE id = 1")
    for day_count in (0, 2, 7, 7):
        clocks.advance_time(day_count * DAY_S)
        for site in ("author", "online") * 2:
            fleet.sync_device(site)
    clocks.execute_sql("online", "UPDATE job SET note = 'second' WHERE id = 1")
    clocks.execute_sql("offline", "UPDATE job SET note = 'third' WHERE id = 1")
    for site in ("online", "offline") if is_control else ("offline", "online"):
        fleet.sync_device(site)
        fleet.sync_device("author")
    check_equal(fleet.query_rows("author", LOST_VALUE_SQL), [], "conflicts of author")


run_scenario(overwrite_collected_write)
