#!/usr/bin/env python3
"""A late INSERT that its correction has applied is not listed as dropped (P12, L2, R2).

Trigger: a many-to-many table gets a surrogate key, and a late INSERT writes only key columns. In the control, the
table has one more column, which the INSERT writes.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until

SCHEMA_SQL = """
CREATE TABLE job_tag(job_id INTEGER NOT NULL, tag_id INTEGER NOT NULL{definition}, PRIMARY KEY(job_id, tag_id));
INSERT INTO job_tag(job_id, tag_id) VALUES (1, 1);
"""
MIGRATION_SQL = """
CREATE TABLE new_job_tag(
  id INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, job_id INTEGER NOT NULL, tag_id INTEGER NOT NULL{definition});
INSERT INTO new_job_tag(job_id, tag_id{column}) SELECT job_id, tag_id{column} FROM job_tag;
DROP TABLE job_tag;
ALTER TABLE new_job_tag RENAME TO job_tag;
CREATE UNIQUE INDEX job_tag_key ON job_tag(job_id, tag_id);
"""
QUERY = "SELECT job_id, tag_id FROM job_tag ORDER BY job_id"
EXPECTED_ROWS = [(1, 1), (2, 2)]
STATUS_QUERY = "SELECT uncorrected_edit_count FROM syncline_status"


def insert_link_offline(fleet: Fleet, is_control: bool) -> None:
    definition, column, value = (", note TEXT", ", note", ", 'x'") if is_control else ("", "", "")
    fleet.start_headquarters(SCHEMA_SQL.format(definition=definition))
    fleet.add_devices("ana")
    fleet.execute_sql("ana", f"INSERT INTO job_tag VALUES (2, 2{value})")
    fleet.publish_migration(MIGRATION_SQL.format(definition=definition, column=column))
    fleet.sync_device("ana")
    wait_until(lambda: fleet.query_rows(HEADQUARTERS, QUERY) == EXPECTED_ROWS, "the correction inserts the row")
    wait_until(lambda: fleet.query_rows(HEADQUARTERS, STATUS_QUERY) == [(0,)], "uncorrected_edit_count is 0")
    fleet.sync_all()
    fleet.check_all_devices(QUERY, EXPECTED_ROWS)

    for site in ("ana", HEADQUARTERS):
        entries = json.loads(fleet.run_command("quarantine", site, "--json").stdout)["dropped_values"]
        check_equal(entries, [], f"dropped_values at site={site}, which shows the row")


run_scenario(insert_link_offline)
