#!/usr/bin/env python3
"""A write that the author of a DELETE had received is no conflict, also after the drop of its column (R1).

Ana syncs a fax number. Version 2 drops that column, and headquarters then deletes the customer. Trigger: Ana is pinned
to version 1.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT, fax TEXT);
INSERT INTO customer VALUES (1, 'Acme', NULL);
"""


def delete_row_after_drop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    if not is_control:
        fleet.run_command("pin", "ana", 1)
    fleet.execute_sql("ana", "UPDATE customer SET fax = '555'")
    fleet.sync_device("ana")
    wait_until(lambda: fleet.query_rows(HEADQUARTERS, "SELECT fax FROM customer") == [("555",)], "hq has the fax")
    fleet.publish_migration("ALTER TABLE customer DROP fax;")
    fleet.execute_sql(HEADQUARTERS, "DELETE FROM customer")

    def has_pulled_delete() -> bool:
        fleet.sync_device("ana")
        return not fleet.query_rows("ana", "SELECT 1 FROM customer")

    wait_until(has_pulled_delete, "ana pulls the DELETE")
    conflicts = fleet.query_rows("ana", "SELECT column_name, lost_value, kind FROM syncline_conflicts")
    check_equal(conflicts, [], "Ana's conflicts")


run_scenario(delete_row_after_drop)
