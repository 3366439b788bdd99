#!/usr/bin/env python3
"""R1: a write that its successor's author had seen is not listed.

Ben receives ana's write at once, and replaces it two weeks later. Ana is offline meanwhile. A depot is enrolled before
the write, and first serves after ben's. Trigger: ana returns through that depot. In the control she uses headquarters.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_free_address, run_scenario
from support.clocks import DAY_S, JOB_SCHEMA_SQL, LOST_VALUE_SQL, MachineClocks, collect_row_clocks
from support.row_history import sync_until_note, wait_for_note


def replace_known_write(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.join_site("depot", "depot")
    clocks.execute_sql("ana", "UPDATE job SET note = 'ana' WHERE id = 1")
    fleet.sync_device("ana")
    sync_until_note(fleet, "ben", "ana")
    for _ in range(2):
        clocks.advance_time(7 * DAY_S)
        clocks.execute_sql("ben", "INSERT INTO job(note) VALUES ('unrelated')")
        fleet.sync_device("ben")
    collect_row_clocks(clocks, "ben")
    clocks.execute_sql("ben", "UPDATE job SET note = 'ben' WHERE id = 1")
    fleet.sync_device("ben")
    fleet.addresses["depot"] = get_free_address()
    fleet.start_server("depot")
    wait_for_note(fleet, "depot", "ben")
    sync_until_note(fleet, "ana", "ben", "hq" if is_control else "depot")
    check_equal(fleet.query_rows("ana", LOST_VALUE_SQL), [], "the lost values that ana lists")


run_scenario(replace_known_write)
