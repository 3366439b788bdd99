#!/usr/bin/env python3
"""CONFLICT-1: duplicate_rows means that the table has two sets of rows. It is not listed if no site added a row.

Trigger: two laptops delete one row, and each saves a different existing row with INSERT OR REPLACE.
The control saves them with UPDATE.
"""

from support import JOB_SCHEMA_SQL
from fleet import Fleet, run_scenario


def delete_and_save_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL + "INSERT INTO job VALUES (3, 'cancelled');")
    fleet.add_devices("a", "b")
    for key, site in enumerate(fleet.devices, 1):
        fleet.execute_sql(site, "DELETE FROM job WHERE id = 3")
        update_sql = f"UPDATE job SET note = 'saved' WHERE id = {key}"
        fleet.execute_sql(site, update_sql if is_control else f"INSERT OR REPLACE INTO job VALUES ({key}, 'saved')")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM job", [(1, "saved"), (2, "saved")])
    fleet.check_all_devices("SELECT row_key, kind FROM syncline_conflicts", [])


run_scenario(delete_and_save_rows)
