#!/usr/bin/env python3
"""MERGE-1, COLLECT-2: a late edit never replaces a later value whose clock the reader has collected.

Trigger: the same pull has a third write of that value, in a transaction that also updates a row whose INSERT is held.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, collect_row_clocks, run_sync
from fleet import Fleet, check_true, run_scenario


def replay_without_third_write(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + "CREATE TABLE visit(id INTEGER PRIMARY KEY, state TEXT);")
    fleet.add_devices("late", "reader")
    clocks.execute_sql("late", "UPDATE job SET note = 'stale' WHERE id = 1")
    clocks.execute_sql("hq", "UPDATE job SET note = 'paid' WHERE id = 1")
    clocks.advance_time(21 * DAY_S)
    run_sync(fleet, "reader")
    collect_row_clocks(clocks, "reader")
    assert fleet.query_rows("reader", NOTE_SQL) == [("paid",)]
    fleet.run_command("pin", "reader", 1)
    fleet.publish_migration("ALTER TABLE visit ADD owner TEXT;")
    clocks.execute_sql("hq", "INSERT INTO visit VALUES (1, 'new', 'north')")
    for _ in range(2):
        run_sync(fleet, "late")
    assert fleet.query_rows("late", "SELECT id FROM visit") == [(1,)]
    update_sql = "" if is_control else "UPDATE visit SET state = 'done';"
    clocks.execute_sql("late", f"BEGIN IMMEDIATE; UPDATE job SET note = 'closed' WHERE id = 1; {update_sql} COMMIT")
    run_sync(fleet, "late")
    exit_codes = [run_sync(fleet, "reader", expected_code=None)["exit_code"] for _ in range(3)]
    notes = fleet.query_rows("reader", NOTE_SQL)
    check_true(notes in ([("paid",)], [("closed",)]), f"reader has {notes=} after syncs with {exit_codes=}")


run_scenario(replay_without_third_write)
