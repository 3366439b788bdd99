#!/usr/bin/env python3
"""X6, A7: missed INSERTs of two laptops stay two rows, or `repair` exits with 1.

Trigger: both have rebuilt the table, and both repair before either syncs. The control rebuilds on one laptop.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import run_repair
from support.sync_processes import JOB_SQL

REBUILD_SQL = """
PRAGMA legacy_alter_table = ON;
CREATE TABLE new_job(id INTEGER PRIMARY KEY, state TEXT, price INTEGER);
INSERT INTO new_job SELECT * FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""


def repair_before_sync(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana", "ben")
    for site in fleet.devices:
        is_rebuilt = site == "ana" or not is_control
        fleet.execute_sql(site, REBUILD_SQL * is_rebuilt + f"INSERT INTO job(state) VALUES ('{site}')")
        if is_rebuilt and run_repair(fleet, site, "another site has inserted a row with the same key").returncode != 0:
            return
    fleet.sync_all()
    fleet.check_all_devices("SELECT state FROM job WHERE id > 2 ORDER BY 1", [("ana",), ("ben",)])


run_scenario(repair_before_sync)
