#!/usr/bin/env python3
"""A reference that a later file computes with min(id) names the row that an earlier file gave that key (P12, L1).

Trigger: V2 fills `client` under min(id), and V3 fills `job.client_id` with the same expression. The correction of V2
renames the late client's key, which V3 cannot see. The control has both parts in one file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits, query_plain_sqlite, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer);
INSERT INTO customer VALUES (1, 'Acme'), (2, 'Baker');
INSERT INTO job VALUES (1, 1), (2, 2);
"""
EDIT_SQL = "INSERT INTO customer(name) VALUES ('Miller'); INSERT INTO job SELECT 3, max(id) FROM customer"
QUERY = "SELECT job.id, name FROM job LEFT JOIN client ON client.id = client_id ORDER BY 1"
MIGRATIONS = [
    """CREATE TABLE client(id INTEGER PRIMARY KEY, name TEXT);
    INSERT INTO client SELECT min(id), name FROM customer GROUP BY name;
    ALTER TABLE job ADD client_id INTEGER REFERENCES client;""",
    """UPDATE job SET client_id =
      (SELECT min(other.id) FROM customer JOIN customer AS other USING (name) WHERE customer.id = customer_id);""",
]


def insert_customer_offline(fleet: Fleet, is_control: bool) -> None:
    migrations = ["".join(MIGRATIONS)] if is_control else MIGRATIONS
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.execute_sql("ana", EDIT_SQL)
    for sql in migrations:
        fleet.publish_migration(sql)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()

    expected_rows = query_plain_sqlite([SCHEMA_SQL, EDIT_SQL, *migrations], QUERY)
    for site in "ana", HEADQUARTERS:
        rows, listed_count = fleet.query_rows(site, QUERY), count_listed_edits(fleet, site)
        check_true(
            (rows, listed_count) == (expected_rows, 0), f"{site=} has {rows=}, {listed_count=}; {expected_rows=}"
        )


run_scenario(insert_customer_offline)
