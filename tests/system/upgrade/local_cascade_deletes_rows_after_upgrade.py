#!/usr/bin/env python3
"""O1, U5: local rows that a merge kept under release 0.4.0 stay if the changelog's upgrade step is followed.

Local triggers copy each job with REPLACE, and give a new job a checklist that the technician fills in. Only the office
edits jobs. Trigger: the checklist's foreign key has ON DELETE CASCADE, which the sync of 0.4.0 did not run. The control
declares no action. The step replaces the REPLACE by an upsert.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, SetupError, check_equal, get_previous_launcher, run_scenario
from support.sync_processes import stop_server

LOCAL_SQL = """
CREATE TABLE local_job(id INTEGER PRIMARY KEY, title TEXT);
CREATE TABLE local_checklist(job_id INTEGER REFERENCES local_job {action}, step TEXT, reading TEXT);
CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN
  INSERT INTO local_job VALUES (new.id, new.title);
  INSERT INTO local_checklist(job_id, step) VALUES (new.id, 'pressure');
END;
CREATE TRIGGER local_job_update AFTER UPDATE ON job BEGIN REPLACE INTO local_job VALUES (new.id, new.title); END;
"""
UPGRADE_STEP_SQL = """
DROP TRIGGER local_job_update;
CREATE TRIGGER local_job_update AFTER UPDATE ON job BEGIN
  INSERT INTO local_job VALUES (new.id, new.title) ON CONFLICT(id) DO UPDATE SET title = excluded.title;
END;
"""
QUERY = "SELECT title, reading FROM local_job LEFT JOIN local_checklist ON job_id = id"


def merge_edit(fleet: Fleet, sql: str) -> None:
    fleet.execute_sql("office", sql)
    for site in "office", "laptop":
        fleet.sync_device(site)


def rename_job(fleet: Fleet, is_control: bool, upgrade_step_sql: str = UPGRADE_STEP_SQL) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT);")
    fleet.add_devices("office", "laptop")
    fleet.execute_sql("laptop", LOCAL_SQL.format(action="" if is_control else "ON DELETE CASCADE"))
    merge_edit(fleet, "INSERT INTO job VALUES (1, 'pump')")
    fleet.execute_sql("laptop", "UPDATE local_checklist SET reading = '4.2 bar'")
    merge_edit(fleet, "UPDATE job SET title = 'pump 1'")
    if fleet.query_rows("laptop", QUERY) != [("pump 1", "4.2 bar")]:
        raise SetupError("release 0.4.0 has not kept the reading")

    fleet.execute_sql("laptop", upgrade_step_sql)
    stop_server(fleet, "hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    merge_edit(fleet, "UPDATE job SET title = 'pump 2'")
    warnings = fleet.get_status("laptop")["warnings"]
    check_equal(fleet.query_rows("laptop", QUERY), [("pump 2", "4.2 bar")], f"the laptop's checklist, {warnings=}")


if __name__ == "__main__":
    run_scenario(rename_job)
