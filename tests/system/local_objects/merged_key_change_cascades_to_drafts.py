#!/usr/bin/env python3
"""O1, O5: another site's key change deletes no local draft, as with 0.4.0 and on the author.

Trigger: local triggers mirror the jobs in `local_job`, and a draft refers to that with ON UPDATE CASCADE and ON DELETE
CASCADE. The office changes the job's key, which a merge fires as a DELETE. In the control it changes another column.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE job(code TEXT PRIMARY KEY, title TEXT); INSERT INTO job VALUES ('J1', 'pump');"
LOCAL_SQL = """
CREATE TABLE local_job(code TEXT PRIMARY KEY);
CREATE TABLE local_draft(code TEXT REFERENCES local_job ON UPDATE CASCADE ON DELETE CASCADE, body TEXT);
CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN INSERT INTO local_job VALUES (new.code); END;
CREATE TRIGGER local_job_delete AFTER DELETE ON job BEGIN DELETE FROM local_job WHERE code = old.code; END;
CREATE TRIGGER local_job_update AFTER UPDATE OF code ON job BEGIN
  UPDATE local_job SET code = new.code WHERE code = old.code;
END;
INSERT INTO local_job SELECT code FROM job;
INSERT INTO local_draft VALUES ('J1', 'unsent report');
"""


def change_job_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    for site in (HEADQUARTERS, "laptop"):
        fleet.execute_sql(site, LOCAL_SQL)
    column_name = "title" if is_control else "code"
    fleet.execute_sql(HEADQUARTERS, f"PRAGMA foreign_keys = ON; UPDATE job SET {column_name} = 'J2'")
    fleet.sync_all()
    for site in (HEADQUARTERS, "laptop"):
        check_equal(fleet.query_rows(site, "SELECT body FROM local_draft"), [("unsent report",)], f"drafts at {site=}")


run_scenario(change_job_key)
