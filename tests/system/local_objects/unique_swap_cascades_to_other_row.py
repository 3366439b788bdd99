#!/usr/bin/env python3
"""O2: a trigger can mirror a swap of two UNIQUE values, and foreign-key actions of local tables apply to it.

Trigger: the author swaps two codes, and a local table refers to the mirrored code with ON UPDATE CASCADE.
Each local row must follow its own parent, or the firing must be listed. The control assigns two unused codes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE bin(id INTEGER PRIMARY KEY, code TEXT UNIQUE); INSERT INTO bin VALUES (1, 'A'), (2, 'B');"
LOCAL_SQL = """
CREATE TABLE local_bin(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
CREATE TABLE local_count(code TEXT REFERENCES local_bin(code) ON UPDATE CASCADE, quantity INTEGER);
CREATE TRIGGER local_bin_update AFTER UPDATE ON bin BEGIN UPDATE local_bin SET code = new.code WHERE id = new.id; END;
INSERT INTO local_bin SELECT * FROM bin;
INSERT INTO local_count VALUES ('A', 10), ('B', 20);
"""
RENAME_SQL = """
PRAGMA foreign_keys = ON;
BEGIN IMMEDIATE;
UPDATE bin SET code = 'temporary' WHERE id = 1;
UPDATE bin SET code = '{1}' WHERE id = 2;
UPDATE bin SET code = '{0}' WHERE id = 1;
COMMIT;
"""


def merge_swap(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("author", "reader")
    for site in fleet.devices:
        fleet.execute_sql(site, LOCAL_SQL)
    fleet.execute_sql("author", RENAME_SQL.format(*("CD" if is_control else "BA")))
    fleet.sync_all()
    if not is_control and "local_bin_update" in fleet.run_command("status", "reader").stdout:
        return
    query = "SELECT id, quantity FROM local_count JOIN local_bin USING (code) ORDER BY quantity"
    for site in fleet.devices:
        check_equal(fleet.query_rows(site, query), [(1, 10), (2, 20)], f"{site}: the bin of each count")


run_scenario(merge_swap)
