#!/usr/bin/env python3
"""CONFLICT-3: `conflicts --site headquarters` finds the lost write that `conflicts` lists at headquarters.

Trigger: a migration made the write. In the control a plain client at headquarters does.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, LOST_VALUE_SQL
from fleet import Fleet, check_true, run_scenario, wait_until

TARIFF_SQL = "CREATE TABLE tariff(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO tariff VALUES (1, 'standard');"
UPDATE_SQL = "UPDATE job SET note = (SELECT name FROM tariff);"


def search_migration_write(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL + TARIFF_SQL)
    fleet.add_devices("a")
    if is_control:
        fleet.execute_sql("hq", UPDATE_SQL)
    else:
        fleet.publish_migration("PRAGMA syncline_corrections = OFF;" + UPDATE_SQL)
    fleet.execute_sql("a", "UPDATE job SET note = 'late' WHERE id = 1")
    fleet.sync_all()
    wait_until(lambda: fleet.query_rows("hq", LOST_VALUE_SQL) == [("standard",)], "hq lists the conflict")
    output = fleet.run_command("conflicts", "hq", "--site", "headquarters").stdout
    check_true("standard" in output, f"conflicts --site headquarters omits the lost write: {output}")


run_scenario(search_migration_write)
