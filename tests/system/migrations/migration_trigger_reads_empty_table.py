#!/usr/bin/env python3
"""SCHEMA-5, MERGE-9: a local trigger that a migration fires sees the rows of the other tables.

The migration trims the customers' names and indexes the large table job. The control's table is small.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.page_writer import format_series

ROW_COUNT = 3000


def fire_trigger_beside_index(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"""
        CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INT, notes TEXT, photo BLOB);
        INSERT INTO customer VALUES (1, ' Acme ');
        {format_series(ROW_COUNT)}
        INSERT INTO job SELECT i, 1, 'replace the pump', zeroblob({10 if is_control else 10000}) FROM series;"""
    )
    fleet.add_devices("a")
    fleet.execute_sql(
        "a",
        """
        CREATE VIRTUAL TABLE local_search USING fts5(customer_id UNINDEXED, name, notes);
        INSERT INTO local_search SELECT customer_id, name, notes FROM job JOIN customer ON customer.id = customer_id;
        CREATE TRIGGER local_search_customer AFTER UPDATE ON customer BEGIN
          DELETE FROM local_search WHERE customer_id = old.id;
          INSERT INTO local_search SELECT new.id, new.name, notes FROM job WHERE customer_id = new.id;
        END;""",
    )
    fleet.publish_migration("UPDATE customer SET name = trim(name); CREATE INDEX job_customer ON job(customer_id);")
    fleet.sync_all()
    check_equal(fleet.query_rows("a", "SELECT count(*) FROM local_search('acme pump')"), [(ROW_COUNT,)], "matches")


run_scenario(fire_trigger_beside_index)
