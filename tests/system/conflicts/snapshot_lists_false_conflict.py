#!/usr/bin/env python3
"""CONFLICT-1: after a snapshot, a write that another site replaced knowingly is not listed as overwritten."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.row_history import catch_up_device

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, price INT);
CREATE TABLE photo(id INTEGER PRIMARY KEY, data BLOB);
INSERT INTO part VALUES (1, 1);
INSERT INTO photo VALUES (1, NULL);
"""


def list_conflicts_after_catch_up(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "UPDATE part SET price = 2")
    fleet.sync_device("a")
    wait_until(lambda: fleet.query_rows("hq", "SELECT price FROM part") == [(2,)], "hq shows price=2")

    fleet.execute_sql("hq", "UPDATE part SET price = 3")  # Has seen a's write.
    fleet.execute_sql("b", "UPDATE part SET price = 4")  # Has not.
    fleet.sync_device("b")
    catch_up_device(fleet, "a", author="b", uses_snapshot=not is_control)
    fleet.sync_device("a")
    check_equal(
        fleet.query_rows("a", "SELECT lost_value, kind FROM syncline_conflicts WHERE kind <> 'undetermined'"),
        [],
        "a's conflicts",
    )


run_scenario(list_conflicts_after_catch_up)
