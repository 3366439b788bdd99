#!/usr/bin/env python3
"""R2: the author of a late orphan lists it, also if the migration has given its table another key.

Ben adds a visit to a job offline, and headquarters deletes that job. Version 2 rebuilds the table of visits.
Trigger: the rebuild adds an INTEGER PRIMARY KEY. In the control it adds an ordinary column.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until
from support.migrations import VERSION_QUERY

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY);
CREATE TABLE visit(code TEXT PRIMARY KEY, job_id INTEGER REFERENCES job(id));
INSERT INTO job VALUES (1);
"""
MIGRATION_SQL = """
CREATE TABLE new_visit({columns}, job_id INTEGER REFERENCES job(id));
INSERT INTO new_visit(code, job_id) SELECT code, job_id FROM visit;
DROP TABLE visit;
ALTER TABLE new_visit RENAME TO visit;
"""


def review_late_orphan(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ben")
    fleet.execute_sql("ben", "INSERT INTO visit VALUES ('V1', 1)")
    fleet.execute_sql(HEADQUARTERS, "DELETE FROM job")
    columns = "id INTEGER, code TEXT PRIMARY KEY" if is_control else "id INTEGER PRIMARY KEY, code TEXT UNIQUE"
    fleet.publish_migration(MIGRATION_SQL.format(columns=columns))

    def has_migrated() -> bool:
        fleet.sync_device("ben")
        return fleet.query_rows("ben", VERSION_QUERY) == [(2,)]

    wait_until(has_migrated, "ben migrates", 100)
    fleet.sync_device("ben")
    fleet.check_all_devices("SELECT code FROM visit WHERE job_id NOT IN job", [("V1",)])
    for site in "ben", HEADQUARTERS:
        entries = json.loads(fleet.run_command("review", site, "--json").stdout)["entries"]
        actual = [(entry["kind"], entry["author"]) for entry in entries]
        check_equal(actual, [("foreign_key", "ben")], f"the review of {site=}")


run_scenario(review_late_orphan)
