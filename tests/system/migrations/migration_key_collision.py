#!/usr/bin/env python3
"""P1, CLIENT-10: a row that an application inserts at headquarters during `migrate` must survive the file's INSERT."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario, wait_until
from support.migrations import hold_migrate_prompt

# Assigned keys pass 2^48 after a few thousand separate inserts. The adopted row stands for that history.
SCHEMA = f"""
CREATE TABLE meter(id INTEGER PRIMARY KEY);
CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT);
INSERT INTO job VALUES ({2 ** 48 + 10 ** 9}, 'earlier job');
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) INSERT INTO meter SELECT i FROM n;
"""
MIGRATION = "INSERT INTO job(title) SELECT 'inspect meter ' || id FROM meter;"
QUERY = "SELECT title FROM job WHERE title LIKE 'customer%'"


def insert_application_row(fleet: Fleet) -> None:
    fleet.execute_sql("hq", "INSERT INTO job(title) VALUES ('customer order')")
    fleet.sync_all()
    fleet.check_all_devices(QUERY, [("customer order",)])


def insert_during_migrate(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO job(title) VALUES ('laptop job')")
    fleet.sync_all()
    if is_control:
        insert_application_row(fleet)
    with hold_migrate_prompt(fleet, MIGRATION):
        if not is_control:
            insert_application_row(fleet)

    def has_migrated() -> bool:
        fleet.sync_all()
        return fleet.get_status("a")["schema_version"] == fleet.schema_version

    wait_until(has_migrated, "the laptop, which shows the late row, receives its correction")
    fleet.check_all_devices(QUERY, [("customer order",)])
    fleet.check_all_devices("SELECT count(*) FROM job WHERE title LIKE 'inspect%'", [(1000,)])


run_scenario(insert_during_migrate)
