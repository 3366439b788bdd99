#!/usr/bin/env python3
"""O2, O3: a local total that is valid after each of the author's statements is right on other sites, as with 0.4.0.

Trigger: the author inserts a corrected receipt and then deletes the wrong one. A merge fires the DELETE first, so the
total is negative for a moment, and its CHECK discards that firing. The control's local table has no CHECK.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE movement(id INTEGER PRIMARY KEY, quantity INTEGER);
INSERT INTO movement VALUES (1, 10), (2, -8);
"""
LOCAL_SQL = """
CREATE TABLE local_stock(quantity INTEGER {check_sql});
INSERT INTO local_stock SELECT sum(quantity) FROM movement;
CREATE TRIGGER local_stock_insert AFTER INSERT ON movement BEGIN
  UPDATE local_stock SET quantity = quantity + new.quantity;
END;
CREATE TRIGGER local_stock_delete AFTER DELETE ON movement BEGIN
  UPDATE local_stock SET quantity = quantity - old.quantity;
END;
"""


def replace_receipt(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("author", "reader")
    for site in fleet.devices:
        fleet.execute_sql(site, LOCAL_SQL.format(check_sql="" if is_control else "CHECK (quantity >= 0)"))
    fleet.execute_sql("author", "BEGIN; INSERT INTO movement VALUES (3, 12); DELETE FROM movement WHERE id = 1; COMMIT")
    fleet.sync_all()
    for site in fleet.devices:
        check_equal(fleet.query_rows(site, "SELECT quantity FROM local_stock"), [(4,)], f"the stock at {site=}")


run_scenario(replace_receipt)
