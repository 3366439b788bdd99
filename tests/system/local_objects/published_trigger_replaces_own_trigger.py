#!/usr/bin/env python3
"""O5: a site's own local trigger survives a migration, or its removal is reported with its SQL.

Trigger: the migration creates another trigger of the same name. The control gives it another name.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

OWN_SQL = """
CREATE TABLE local_inbox(job_id INTEGER);
CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN INSERT INTO local_inbox VALUES (new.id); END;
"""
MIGRATION_SQL = """
CREATE TABLE local_search(job_id INTEGER, notes TEXT);
CREATE TRIGGER {name} AFTER INSERT ON job BEGIN INSERT INTO local_search VALUES (new.id, new.notes); END;
"""


def publish_trigger_of_same_name(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT);")
    fleet.add_devices("a")
    fleet.execute_sql("a", OWN_SQL)
    fleet.publish_migration(MIGRATION_SQL.format(name="local_search_insert" if is_control else "local_job_insert"))
    result = fleet.run_command("sync", "a", expected_code=None)
    if not is_control and "local_job_insert" in result.stderr + fleet.run_command("status", "a").stdout:
        return
    fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'pump')")
    check_equal(fleet.query_rows("a", "SELECT * FROM local_inbox"), [(1,)], "a: local_inbox, without a report")


run_scenario(publish_trigger_of_same_name)
