#!/usr/bin/env python3
"""MERGE-6: a child's local DELETE trigger finds the parent that its author deleted afterwards."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA = """
CREATE TABLE charge(id INTEGER PRIMARY KEY, invoice_id INT REFERENCES invoice, cents INT);
CREATE TABLE invoice(id INTEGER PRIMARY KEY, customer TEXT);
INSERT INTO invoice VALUES (1, 'mill');
INSERT INTO charge VALUES (1, 1, 700);
"""
MIGRATION = """
CREATE TABLE local_total(customer TEXT, cents INT);
INSERT INTO local_total SELECT customer, sum(cents) FROM charge JOIN invoice ON invoice.id = invoice_id GROUP BY 1;
CREATE TRIGGER local_total_delete AFTER DELETE ON charge BEGIN
  UPDATE local_total SET cents = cents - old.cents
  WHERE customer = (SELECT customer FROM invoice WHERE id = old.invoice_id);
END;
"""


def delete_child_before_parent(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a", "b")
    fleet.publish_migration(MIGRATION)
    fleet.sync_all()
    fleet.execute_sql("a", "DELETE FROM charge")
    if not is_control:
        fleet.execute_sql("a", "DELETE FROM invoice")
    fleet.sync_all()
    fleet.check_all_devices("SELECT cents FROM local_total", [(0,)])


run_scenario(delete_child_before_parent)
