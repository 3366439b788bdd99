#!/usr/bin/env python3
"""A1, S7: an index of a local table that a trigger fills must not depend on the SQLite version, or must be refused or masked.

Trigger: the index is on round(amount, 2), and a merged amount is 2.675, which SQLite 3.40 and the bundled version round
differently. The control uses 2.68.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, check_equal, run_scenario

LOCAL_SQL = """
CREATE TABLE local_total(id INTEGER PRIMARY KEY, amount REAL);
CREATE INDEX local_total_amount ON local_total(round(amount, 2));
CREATE TRIGGER local_total_insert AFTER INSERT ON invoice BEGIN INSERT INTO local_total VALUES (new.id, new.amount); END;
CREATE TRIGGER local_total_delete AFTER DELETE ON invoice BEGIN DELETE FROM local_total WHERE id = old.id; END;
"""


def try_query(fleet: Fleet, site: str, sql: str) -> object:
    try:
        return fleet.query_rows(site, sql)
    except sqlite3.DatabaseError as error:
        return str(error)


def delete_merged_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE invoice(id INTEGER PRIMARY KEY, amount REAL);")
    if fleet.query_rows("hq", "SELECT round(2.675, 2)") != [(2.68,)]:
        raise MissingPrerequisite("Python's SQLite must round 2.675 up, as 3.40 does")
    fleet.publish_migration(LOCAL_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", f"INSERT INTO invoice VALUES (1, {2.68 if is_control else 2.675})")
    fleet.sync_device("a")
    print("warnings:", repr(fleet.run_command("sync", "b").stderr), fleet.get_status("b").get("warnings"))
    statements = (
        "SELECT id FROM local_total WHERE round(amount, 2) = 2.68",
        "PRAGMA integrity_check",
        "DELETE FROM invoice",
    )
    outcomes = {site: [try_query(fleet, site, sql) for sql in statements] for site in "ab"}
    expected = [[(1,)], [("ok",)], []]
    check_equal(
        outcomes, {"a": expected, "b": expected}, "a lookup, integrity_check and a DELETE of the replicated row"
    )


run_scenario(delete_merged_row)
