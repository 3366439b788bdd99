#!/usr/bin/env python3
"""P1: a laptop must list a value of a dropped column whether it catches up from the log or from a snapshot."""

from support import catch_up_device
from fleet import Fleet, check_equal, run_scenario, wait_until
from history.support import PHOTO_SCHEMA_SQL
from replication.support import JOB_SQL


def catch_up_after_drop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("b", "UPDATE job SET price = 11 WHERE id = 1")
    fleet.sync_device("b")
    wait_until(lambda: bool(fleet.query_rows("hq", "SELECT 1 FROM job WHERE price = 11")), "hq applies the edit")
    fleet.publish_migration("ALTER TABLE job DROP price;")
    catch_up_device(fleet, "a", author="b", uses_snapshot=not is_control)
    check_equal(fleet.get_status("a")["dropped_value_count"], 1, "dropped_value_count of a")


run_scenario(catch_up_after_drop)
