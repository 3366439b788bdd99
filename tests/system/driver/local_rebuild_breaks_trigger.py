#!/usr/bin/env python3
"""P7, CLIENT-4: DDL that the driver accepts must not stop merges.

Trigger: laptop a recreates a local table without a column that a local trigger on a replicated table updates.
Laptop b drops the UNIQUE index that the trigger's upsert needs. The control changes nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_equal, run_scenario

LOCAL_SCHEMA_SQL = """CREATE TABLE local_log(id, is_dirty); CREATE UNIQUE INDEX local_log_id ON local_log(id);
CREATE TRIGGER local_job AFTER INSERT ON job BEGIN
INSERT INTO local_log(id) VALUES (NEW.id) ON CONFLICT(id) DO NOTHING; UPDATE local_log SET is_dirty = 1; END"""
STATEMENTS_BY_SITE = {
    "a": ["BEGIN", "DROP TABLE local_log", "CREATE TABLE local_log(id UNIQUE, is_stale)", "COMMIT"],
    "b": ["DROP INDEX local_log_id"],
}


def change_trigger_target(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a", "b", "author")
    fleet.execute_sql("author", "INSERT INTO job VALUES (1)")
    fleet.sync_device("author")
    for site, statements in STATEMENTS_BY_SITE.items():
        with start_application(fleet, site) as call_application:
            call_application("connect", "c", "")
            call_application("execute", "c", LOCAL_SCHEMA_SQL.replace("\n", " "))
            for sql in [] if is_control else statements:
                call_application("execute", "c", sql)
        fleet.run_command("sync", site, expected_code=None)
    rows_by_site = {site: fleet.query_rows(site, "SELECT id FROM job") for site in STATEMENTS_BY_SITE}
    check_equal(rows_by_site, {"a": [(1,)], "b": [(1,)]}, "rows of job")


run_scenario(change_trigger_target)
