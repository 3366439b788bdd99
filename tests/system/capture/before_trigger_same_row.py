#!/usr/bin/env python3
"""B2, CLIENT-1, MERGE-6: a BEFORE UPDATE trigger also changes the updated row. Every site must show the author's
row."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = """
CREATE TABLE address(id INTEGER PRIMARY KEY, customer_id INTEGER, street TEXT, is_default INTEGER);
INSERT INTO address VALUES (1, 7, 'Main St', 1), (2, 7, 'Dock Rd', 0);
CREATE TRIGGER keep_one_default BEFORE UPDATE OF is_default ON address WHEN NEW.is_default BEGIN
  UPDATE address SET is_default = 0 WHERE customer_id = NEW.customer_id {exclusion};
END;
"""
QUERY = "SELECT * FROM address ORDER BY id"


def save_full_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL.format(exclusion="AND id <> NEW.id" if is_control else ""))
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "UPDATE address SET street = 'High St', is_default = 1 WHERE id = 1")
    committed_rows = fleet.query_rows("a", QUERY)
    for site in fleet.devices:
        fleet.run_command("sync", site, expected_code=None)
    fleet.check_all_devices(QUERY, committed_rows)


run_scenario(save_full_row)
