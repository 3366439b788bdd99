#!/usr/bin/env python3
"""B9, QUARANTINE-1: a pinned site holds newer writes of a column that a migration renumbered by ON UPDATE CASCADE.

The control renumbers the column with its own UPDATE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer(id) ON UPDATE CASCADE);
INSERT INTO customer VALUES (2, 'Ann'), (3, 'Bob');
INSERT INTO job VALUES (1, 2);
"""
RENUMBER_SQL = "PRAGMA syncline_keys = 'REUSE ON customer'; UPDATE customer SET id = id - 1;"
CONTROL_SQL = f"PRAGMA foreign_keys = OFF; {RENUMBER_SQL} UPDATE job SET customer_id = (SELECT job.customer_id - 1);"


def insert_after_renumbering(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a", "pinned")
    fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration(CONTROL_SQL if is_control else RENUMBER_SQL)
    fleet.sync_device("a")
    fleet.execute_sql("a", "INSERT INTO job SELECT 2, id FROM customer WHERE name = 'Bob'")
    fleet.sync_all()
    for site in "a", "pinned":
        rows = fleet.query_rows(
            site, "SELECT job.id FROM job JOIN customer ON customer.id = customer_id WHERE name = 'Ann'"
        )
        check_equal(rows, [(1,)], f"{site}: jobs of Ann")


run_scenario(insert_after_renumbering)
