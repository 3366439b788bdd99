#!/usr/bin/env python3
"""A1: a UNIQUE index of a local table that a trigger fills must not block the writes of another SQLite version.

Trigger: the index is on round(amount, 2), and a merged amount is 2.675, which SQLite 3.40 and the bundled version round
differently. The control uses 2.68.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, check_equal, run_scenario

LOCAL_SQL = """
CREATE TABLE local_total(id INTEGER PRIMARY KEY, amount REAL);
CREATE UNIQUE INDEX local_total_amount ON local_total(round(amount, 2));
CREATE TRIGGER local_total_insert AFTER INSERT ON invoice BEGIN INSERT INTO local_total VALUES (new.id, new.amount); END;
"""


def check_merged_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE invoice(id INTEGER PRIMARY KEY, amount REAL);")
    if fleet.query_rows("hq", "SELECT round(2.675, 2)") != [(2.68,)]:
        raise MissingPrerequisite("Python's SQLite must round 2.675 up, as 3.40 does")
    fleet.add_devices("a", "b")
    fleet.execute_sql("b", LOCAL_SQL)
    fleet.execute_sql("a", f"INSERT INTO invoice VALUES (1, {2.68 if is_control else 2.675})")
    fleet.sync_all()
    check_equal(fleet.query_rows("b", "PRAGMA integrity_check"), [("ok",)], "integrity_check")


run_scenario(check_merged_row)
