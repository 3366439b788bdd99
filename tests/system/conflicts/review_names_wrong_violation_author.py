#!/usr/bin/env python3
"""`review` names the site that last wrote a column of the violated constraint (R2).

Ben inserts valid rows, and Ana's offline edits make three of them violations. Triggers: a transform has replaced the
checked column, the UNIQUE column is generated, and Ben later writes a column that has the name of the parent table.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE invoice(id INTEGER PRIMARY KEY, euros INTEGER);
CREATE TABLE contact(id INTEGER PRIMARY KEY, email TEXT {unique_sql});
CREATE TABLE location(id INTEGER PRIMARY KEY);
CREATE TABLE visit(id INTEGER PRIMARY KEY, location_id INTEGER REFERENCES location, {note_column} TEXT);
INSERT INTO location VALUES (1), (2);
"""
TRANSFORM_SQL = """
ALTER TABLE invoice ADD cents INTEGER CHECK (cents >= 0);
UPDATE invoice SET cents = euros * 100;
ALTER TABLE invoice DROP euros;
"""
CHECK_SQL = """
CREATE TABLE new_invoice(id INTEGER PRIMARY KEY, euros INTEGER CHECK (euros >= 0));
INSERT INTO new_invoice SELECT * FROM invoice;
DROP TABLE invoice;
ALTER TABLE new_invoice RENAME TO invoice;
"""


def merge_violations(fleet: Fleet, is_control: bool) -> None:
    note_column = "note" if is_control else "location"
    unique_sql = "UNIQUE" if is_control else ", folded TEXT AS (lower(email)) UNIQUE"
    fleet.start_headquarters(SCHEMA_SQL.format(unique_sql=unique_sql, note_column=note_column))
    fleet.add_devices("ana", "ben")
    fleet.execute_sql(
        "ben",
        "INSERT INTO invoice VALUES (1, 5); INSERT INTO contact VALUES (1, 'a'); INSERT INTO visit VALUES (1, 1, '')",
    )
    fleet.sync_all()
    fleet.execute_sql(
        "ana", "UPDATE invoice SET euros = -5; UPDATE contact SET email = 'z'; UPDATE visit SET location_id = 2"
    )
    fleet.execute_sql(HEADQUARTERS, "INSERT INTO contact VALUES (2, 'z'); DELETE FROM location WHERE id = 2")
    fleet.execute_sql("ben", f"UPDATE visit SET {note_column} = 'back door'")
    fleet.publish_migration(CHECK_SQL if is_control else TRANSFORM_SQL)
    fleet.sync_all()
    entries = json.loads(fleet.run_command("review", "ana", "--json").stdout)["entries"]
    authors = sorted((entry["table"], entry["author"]) for entry in entries)
    check_equal(authors, [("contact", "ana"), ("invoice", "ana"), ("visit", "ana")], "authors of the violations")


run_scenario(merge_violations)
