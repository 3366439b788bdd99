#!/usr/bin/env python3
"""A site refuses a key change whose correction would count its late row twice, and the named remedy counts it once.

The control syncs the row before the migration.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario, wait_until

TRIGGER_SQL = "CREATE TRIGGER local_add AFTER INSERT ON job BEGIN UPDATE local_total SET cents = cents + new.cents; END"
REBUILD_SQL = """
CREATE TABLE new_job(id TEXT PRIMARY KEY, cents INT);
INSERT INTO new_job SELECT upper(id), cents FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""


def change_key_before_late_row(fleet: Fleet, is_control: bool) -> None:
    def has_corrected_row() -> bool:
        fleet.sync_device("laptop")
        return fleet.query_rows("laptop", "SELECT * FROM job") == [("A", 500)]

    fleet.start_headquarters("CREATE TABLE job(id TEXT PRIMARY KEY, cents INT)")
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "CREATE TABLE local_total AS SELECT 0 AS cents;" + TRIGGER_SQL)
    fleet.execute_sql("laptop", "INSERT INTO job VALUES ('a', 500)")
    if is_control:
        fleet.sync_device("laptop")
        wait_until(lambda: bool(fleet.query_rows(HEADQUARTERS, "SELECT 1 FROM job")), "headquarters merges the row")
    fleet.publish_migration(REBUILD_SQL)
    if not is_control:
        result = fleet.run_command("sync", "laptop", expected_code=None)
        output = result.stdout + result.stderr
        check_true(result.returncode != 0 and "would fire local_add a second time" in output, output)
        fleet.check_all_devices("SELECT * FROM job", [("a", 500)])
        fleet.execute_sql("laptop", "DROP TRIGGER local_add")
    wait_until(has_corrected_row, "the laptop has the row with its new key")
    if not is_control:
        fleet.execute_sql("laptop", TRIGGER_SQL)
    fleet.execute_sql("laptop", "INSERT INTO job VALUES ('B', 20)")
    fleet.check_all_devices("SELECT cents FROM local_total", [(520,)])


run_scenario(change_key_before_late_row)
