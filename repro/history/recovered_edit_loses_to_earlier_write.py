#!/usr/bin/env python3
"""MERGE-1, OPS-7: an edit that is recorded again from the tables still beats a write made a day before it.

The outbox is damaged, and the earlier write is unsent at the recovery. The control damages another table.
"""

from support import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks
from fleet import Fleet, check_equal, run_scenario
from operations.support import corrupt_table


def recover_unreadable_edit(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()

    clocks.advance_time(DAY_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(DAY_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'later' WHERE id = 1")
    corrupt_table(fleet, "a", "_syncline_vector" if is_control else "_syncline_outbox")
    fleet.sync_device("a")
    fleet.sync_all()
    check_equal(
        fleet.query_rows("b", NOTE_SQL), [("later",)], f"note (restampings of a={fleet.get_status('a')['restampings']})"
    )


run_scenario(recover_unreadable_edit)
