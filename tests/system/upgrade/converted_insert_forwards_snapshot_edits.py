#!/usr/bin/env python3
"""B1, P1: the repair of keys that 0.2.0 sent as numbers keeps offline edits of a transformed column.

The repairing laptop receives them in a snapshot, and in the control from the log.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, LAUNCHER, get_previous_launcher, run_scenario, wait_until
from support.row_history import catch_up_device
from support.sync_processes import try_sync

SCHEMA_SQL = """
CREATE TABLE part(number PRIMARY KEY, price INTEGER, shelf TEXT);
CREATE TABLE line(id INTEGER PRIMARY KEY, part_number INTEGER REFERENCES part(number));
CREATE INDEX line_part ON line(part_number);
CREATE TABLE photo(id INTEGER PRIMARY KEY, data BLOB);
INSERT INTO photo VALUES (1, NULL);
"""
INSERT_SQL = """
PRAGMA foreign_keys = ON; BEGIN; PRAGMA defer_foreign_keys = ON;
INSERT INTO line VALUES ({0}, {0}); INSERT INTO part VALUES ('{0}', 1, 'top'); COMMIT;
"""
KEYS_SQL = "SELECT number FROM part ORDER BY 1"


def edit_converted_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    for number in 1, 2, 3:
        fleet.execute_sql("a", INSERT_SQL.format(number))
    for site in "ab":
        try_sync(fleet, site)
    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.execute_sql(
        "b", "UPDATE part SET price = 7, shelf = 'low' WHERE number = 1; DELETE FROM part WHERE number = 2"
    )
    fleet.execute_sql("a", "INSERT INTO line VALUES (4, NULL)")
    wait_until(
        lambda: try_sync(fleet, "a") and fleet.query_rows("hq", KEYS_SQL) == [("1",), ("2",), ("3",)],
        "a repairs the keys",
    )
    fleet.publish_migration(
        "ALTER TABLE part ADD cents INTEGER; UPDATE part SET cents = price * 100; ALTER TABLE part DROP price;"
    )
    fleet.sync_device("b")

    catch_up_device(fleet, "a", "b", uses_snapshot=not is_control)

    fleet.sync_device("a")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM part ORDER BY 1", [("1", "low", 700), ("3", "top", 100)])


run_scenario(edit_converted_rows)
