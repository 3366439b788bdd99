#!/usr/bin/env python3
"""B3, SCHEMA-6: a late write of a transform's input shows together with the transform's result.

Trigger: an edit of that row is older than the reader's horizon. The reader restores the row's clock while it holds a
direct write of the output, and applies the write of the input first. The control collects no clocks.
With --held-value, the held write assigns a hidden column, and its value must not show before the rest of its UPDATE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks, collect_row_clocks

PRICE_SCHEMA_SQL = """CREATE TABLE price(id INTEGER PRIMARY KEY, name TEXT, euros INTEGER, marker INTEGER);
INSERT INTO price VALUES (1, 'new', 1, NULL);"""
TRIGGER_SQL = """CREATE TABLE local_state(euros, {column});
CREATE TRIGGER local_update AFTER UPDATE ON price BEGIN INSERT INTO local_state VALUES (new.euros, new.{column}); END;"""
# The INSERTs make the batch too large to share a transaction of the replay.
OLD_EDIT_SQL = """UPDATE price SET name = 'renamed';
INSERT INTO job(id, note) SELECT value, 'unrelated' FROM generate_series(10, 10000);"""


def check_transform_result(fleet: Fleet, clocks: MachineClocks) -> None:
    clocks.execute_sql("reader", "UPDATE price SET euros = 3")
    fleet.sync_device("reader")
    fleet.publish_migration("ALTER TABLE price ADD cents INTEGER; UPDATE price SET cents = euros * 100;")
    fleet.sync_device("reader")
    fleet.execute_sql("reader", TRIGGER_SQL.format(column="cents"))

    clocks.execute_sql("b", "UPDATE price SET euros = 2")
    fleet.sync_device("b")
    fleet.sync_device("a")
    clocks.execute_sql("a", "UPDATE price SET cents = 199")
    fleet.sync_device("a")
    fleet.sync_device("reader")
    check_equal(fleet.query_rows("reader", "SELECT euros, cents FROM price"), [(2, 199)], "final (euros, cents)")
    stale_states = fleet.query_rows("reader", "SELECT * FROM local_state WHERE cents NOT IN (euros * 100, 199)")
    check_equal(stale_states, [], "(euros, cents) without the transform's result")


def check_held_value(fleet: Fleet, clocks: MachineClocks) -> None:
    clocks.execute_sql("b", "UPDATE price SET euros = 2")
    fleet.run_command("pin", "a", 4)
    fleet.publish_migration("UPDATE price SET euros = euros * 10;")
    fleet.sync_device("reader")
    clocks.execute_sql("reader", "UPDATE price SET euros = 3")
    fleet.sync_device("reader")
    for _ in range(2):
        fleet.publish_migration("UPDATE price SET euros = euros * 10;")
    fleet.sync_device("reader")
    fleet.execute_sql("reader", TRIGGER_SQL.format(column="marker"))

    fleet.sync_device("b")
    fleet.sync_device("a")
    clocks.execute_sql("a", "UPDATE price SET euros = 77, marker = 1")
    fleet.sync_device("a")
    fleet.sync_device("reader")
    check_equal(fleet.query_rows("reader", "SELECT euros, marker FROM price"), [(770, 1)], "final (euros, marker)")
    partial_states = fleet.query_rows("reader", "SELECT * FROM local_state WHERE euros = 770 AND marker IS NULL")
    check_equal(partial_states, [], "(euros, marker) with half of an UPDATE")


def write_input_after_restoration(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + PRICE_SCHEMA_SQL)
    fleet.add_devices("a", "b", "reader")
    fleet.run_command("pin", "b", 1)
    fleet.publish_migration("ALTER TABLE job ADD unused TEXT;")
    fleet.sync_all()
    clocks.execute_sql("a", OLD_EDIT_SQL)
    clocks.execute_sql("b", "UPDATE job SET note = 'unrelated' WHERE id = 2")
    fleet.run_command("unpin", "b")
    fleet.run_command("quarantine", "b", "--replay")  # The new schema version ends b's first batch.
    if not is_control:
        clocks.advance_time(12 * DAY_S)
        collect_row_clocks(clocks, "reader")
    if "--held-value" in sys.argv:
        check_held_value(fleet, clocks)
    else:
        check_transform_result(fleet, clocks)


run_scenario(write_input_after_restoration)
