#!/usr/bin/env python3
"""P9: a laptop lists its own late value of a dropped column, and no value whose loss did not happen.

Those are a value that headquarters had before the drop, and the NULL of an INSERT that did not set the column.
The laptop catches up from a snapshot, and in the control from the log.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import catch_up_device
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import PHOTO_SCHEMA_SQL


def catch_up_after_drop(fleet: Fleet, uses_snapshot: bool) -> None:
    fleet.start_headquarters("CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT, fax TEXT);" + PHOTO_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("b", "INSERT INTO customer VALUES (1, 'Ana', 'delivered fax'), (2, 'Ben', NULL)")
    fleet.sync_device("b")
    wait_until(lambda: bool(fleet.query_rows("hq", "SELECT 1 FROM customer")), "hq applies the edits")
    fleet.execute_sql("a", "INSERT INTO customer VALUES (3, 'Eva', 'late fax'), (4, 'Ivo', NULL)")
    fleet.publish_migration("ALTER TABLE customer DROP fax;")
    catch_up_device(fleet, "a", author="b", uses_snapshot=uses_snapshot)
    wait_until(lambda: len(fleet.query_rows("hq", "SELECT 1 FROM customer")) == 4, "hq applies the late edits")
    for site in "a", "hq":
        check_equal(fleet.get_status(site)["dropped_value_count"], 1, f"dropped_value_count of {site}")
        check_equal("late fax" in fleet.run_command("quarantine", site, "--json").stdout, True, f"{site} lists it")


if __name__ == "__main__":
    run_scenario(lambda fleet, is_control: catch_up_after_drop(fleet, uses_snapshot=not is_control))
