#!/usr/bin/env python3
"""P9, P11, L2: the author of a late write that a corrected file discards lists it, however late it returns.

Ana pushes an edit of a job that version 2 deletes to a regional depot, and goes offline. Headquarters then lists that
write. Trigger: her next sync is 32 days later, within the log's retention. In the control it is 25 days later.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until
from support.clocks import DAY_S, MachineClocks, run_sync, stop_server
from support.migrations import list_dropped_values

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours INTEGER);
INSERT INTO job VALUES (11, 'cancelled', 0);
"""
MIGRATION_SQL = "DELETE FROM job WHERE state = 'cancelled';"


def list_entries(fleet: Fleet, site: str) -> list[tuple[object, object]]:
    return [(entry["key"], entry["values"]) for entry in list_dropped_values(fleet, site)]


def reconnect_author(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    clocks.report_synchronized_time(HEADQUARTERS)
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("ana")
    fleet.publish_migration(MIGRATION_SQL)
    clocks.execute_sql("ana", "UPDATE job SET hours = 8 WHERE id = 11")
    # Without this stop, the notice could reach the depot before the end of Ana's round.
    stop_server(fleet, HEADQUARTERS)
    run_sync(fleet, "ana", "north", expected_code=None)
    fleet.start_server(HEADQUARTERS)
    wait_until(lambda: list_entries(fleet, HEADQUARTERS) == [([11], {"hours": 8})], "headquarters lists the write")
    check_equal(fleet.query_rows("ana", "SELECT hours FROM job"), [(8,)], "hours of site=ana before its absence")

    clocks.advance_time((25 if is_control else 32) * DAY_S)
    fleet.sync_device("ana")

    check_equal(fleet.query_rows("ana", "SELECT hours FROM job"), [], "hours of site=ana after its absence")
    check_equal(list_entries(fleet, "ana"), [([11], {"hours": 8})], "the listed writes of site=ana")


run_scenario(reconnect_author)
