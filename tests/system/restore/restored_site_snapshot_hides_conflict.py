#!/usr/bin/env python3
"""P9: a restored laptop must list its lost write also if its backlog is so long that a snapshot is faster."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import catch_up_device, create_backup, restore_backup
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL, LOST_VALUE_SQL, PHOTO_SCHEMA_SQL


def catch_up_after_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    create_backup(fleet, "a")
    for site in fleet.devices:
        fleet.execute_sql(site, f"UPDATE job SET note = '{site}' WHERE id = 1")
    fleet.sync_all()
    check_equal(fleet.query_rows("a", LOST_VALUE_SQL), [("a",)], "conflicts of a before the restore")
    fleet.add_devices("c")
    restore_backup(fleet, "a")
    catch_up_device(fleet, "c", author="b", uses_snapshot=not is_control)
    fleet.sync_device("a")
    check_equal(fleet.query_rows("a", LOST_VALUE_SQL), [("a",)], "conflicts of a after the restore")


run_scenario(catch_up_after_restore)
