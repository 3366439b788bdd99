#!/usr/bin/env python3
"""SCHEMA-5: CREATE UNIQUE INDEX IF NOT EXISTS must create an index whose name no migration has used, as in SQLite.

Trigger: the name is unique_customer_email, which Syncline gave to the index of the column's UNIQUE constraint.
The control uses another name. A refusal of the migration also keeps the promise.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario


def insert_duplicate(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE customer(id INTEGER PRIMARY KEY, email TEXT UNIQUE)")
    index_name = "customer_email" if is_control else "unique_customer_email"
    path = fleet.root / "migrations/V2__index.sql"
    path.write_text(f"CREATE UNIQUE INDEX IF NOT EXISTS {index_name} ON customer(lower(email));")
    result = fleet.run_command("migrate", HEADQUARTERS, path.parent, "--yes", expected_code=0 if is_control else None)
    if result.returncode == 0:
        fleet.execute_sql(HEADQUARTERS, "INSERT OR IGNORE INTO customer VALUES (1, 'ann@a.test'), (2, 'Ann@a.test')")
        check_equal(fleet.query_rows(HEADQUARTERS, "SELECT email FROM customer"), [("ann@a.test",)], "emails")


run_scenario(insert_duplicate)
