#!/usr/bin/env python3
"""CONFLICT-1: a conflict has the value that the site wrote, also after its corrupt data.db was replaced.

Trigger: the corrupt page has the row of the losing write. Its sealed batch is intact.
The control corrupts another table.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL, LOST_VALUE_SQL, PHOTO_SCHEMA_SQL
from support.sync_processes import corrupt_table


def lose_write_during_salvage(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "UPDATE job SET note = 'earlier' WHERE id = 1")
    fleet.sync_device("a")
    fleet.execute_sql("b", "UPDATE job SET note = 'later' WHERE id = 1; UPDATE photo SET data = x'01'")
    fleet.sync_device("b")
    corrupt_table(fleet, "a", "photo" if is_control else "job")
    warnings = fleet.run_command("sync", "a").stderr
    if "replaced the corrupt" not in warnings:
        raise SetupError(f"sync did not replace data.db: {warnings}")
    check_equal(fleet.query_rows("a", LOST_VALUE_SQL), [("earlier",)], "lost_value")


run_scenario(lose_write_during_salvage)
