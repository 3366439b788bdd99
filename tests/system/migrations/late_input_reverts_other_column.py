#!/usr/bin/env python3
"""SCHEMA-5, MERGE-1: a late write of a dropped column does not revert another column of a row that the migration's
UPDATE skips."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.sample_schemas import CUSTOMER_SCHEMA, DROP_MOBILE, FILL_PHONE


def write_both_columns(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(CUSTOMER_SCHEMA)
    fleet.add_devices("a", "b")
    fleet.publish_migration(FILL_PHONE + DROP_MOBILE)
    fleet.sync_device("b")
    fleet.execute_sql("b", "UPDATE customer SET phone = 'new' WHERE id = 1")  # The only write of phone.
    fleet.sync_device("b")
    if not is_control:
        fleet.execute_sql("a", "UPDATE customer SET mobile = '0171' WHERE id = 1")  # The trigger.
    fleet.sync_all()
    fleet.check_all_devices("SELECT phone FROM customer WHERE id = 1", [("new",)])


run_scenario(write_both_columns)
