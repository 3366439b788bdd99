#!/usr/bin/env python3
"""P2, MERGE-1: two laptops with the same pin and the same edits have the same rows.

Trigger: one has collected the clock of a deleted row that has a later UPDATE. An INSERT from a version that has dropped
the updated column then makes the row visible.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, collect_row_clocks, run_sync
from fleet import Fleet, check_equal, run_scenario


def insert_without_dropped_column(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + "ALTER TABLE job ADD state TEXT;")
    fleet.add_devices("writer", "reader")
    clocks.execute_sql("hq", "DELETE FROM job WHERE id = 1")
    clocks.execute_sql("writer", "UPDATE job SET note = 'updated' WHERE id = 1")
    fleet.sync_all()
    fleet.run_command("pin", "writer", 1)
    if not is_control:
        clocks.advance_time(21 * DAY_S)
        run_sync(fleet, "reader")
        collect_row_clocks(clocks, "reader")
    fleet.run_command("pin", "reader", 1)
    fleet.publish_migration("ALTER TABLE job DROP note;")
    clocks.execute_sql("hq", "INSERT INTO job VALUES (1, 'open')")
    fleet.sync_all()
    assert all(fleet.get_status(site)["quarantined_edit_count"] == 0 for site in fleet.devices)
    check_equal(fleet.query_rows("reader", NOTE_SQL), fleet.query_rows("writer", NOTE_SQL), "reader's note")


run_scenario(insert_without_dropped_column)
