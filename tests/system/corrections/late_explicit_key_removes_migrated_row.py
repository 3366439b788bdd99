#!/usr/bin/env python3
"""L3, P12: a late INSERT with the key that a file assigned does not remove the file's row.

The file adds the customer 'house', which gets key 4, and points the jobs without a customer at it. Ana has inserted
customer 4 offline. The control gives Ana's customer key 40.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import count_listed_edits, query_plain_sqlite, wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer);
INSERT INTO customer VALUES (1, 'Acme'), (2, 'Bolt'), (3, 'Cole');
INSERT INTO job VALUES (1, 1), (2, NULL);
"""
MIGRATION_SQL = """
INSERT OR IGNORE INTO customer(name) VALUES ('house');
UPDATE job SET customer_id = (SELECT id FROM customer WHERE name = 'house') WHERE customer_id IS NULL;
"""
QUERY = (
    "SELECT job.id, name FROM job LEFT JOIN customer ON customer.id = customer_id UNION SELECT 0, name FROM customer"
)


def insert_late_customer(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    late_sql = f"INSERT INTO customer VALUES ({40 if is_control else 4}, 'Dune');"
    fleet.execute_sql("ana", late_sql)
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()

    entry_counts = {site: count_listed_edits(fleet, site) for site in ("hq", "ana")}
    conflicts = fleet.query_rows("ana", "SELECT kind, table_name, row_key, lost_value FROM syncline_conflicts")
    check_equal(
        fleet.query_rows("ana", QUERY),
        query_plain_sqlite([SCHEMA_SQL, late_sql, MIGRATION_SQL], QUERY),
        f"customers and jobs at site=ana, with {entry_counts=} and ana's {conflicts=}",
    )


run_scenario(insert_late_customer)
