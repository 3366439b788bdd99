#!/usr/bin/env python3
"""A laptop lists the same conflicts of a dropped column after it has lost data.db (R1, R5).

Ana's fax number is the column's value on every synced site when version 2 drops it. Ben's offline number arrives later,
so no site applies it, and it is listed as `dropped`. Trigger: Ana then loses her file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT, fax TEXT);
INSERT INTO customer VALUES (1, 'Acme', NULL);
"""
CONFLICT_QUERY = "SELECT column_name, lost_value, kind FROM syncline_conflicts"


def lose_file_after_late_value(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana", "UPDATE customer SET fax = '555'")
    fleet.execute_sql("ben", "UPDATE customer SET fax = '777'")
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.publish_migration("ALTER TABLE customer DROP fax;")
    fleet.sync_device("ana")
    fleet.sync_device("ben")
    wait_for_corrections(fleet, "ben")
    fleet.sync_all()
    check_equal(fleet.query_rows("ana", CONFLICT_QUERY), [], "Ana's conflicts before the loss")
    if not is_control:
        for path in (fleet.root / "ana").glob("data.db*"):
            path.unlink()
    fleet.sync_all()
    check_equal(fleet.query_rows("ana", CONFLICT_QUERY), [], "Ana's conflicts after the loss")


run_scenario(lose_file_after_late_value)
