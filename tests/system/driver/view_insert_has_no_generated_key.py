#!/usr/bin/env python3
"""A2: the driver returns the generated key of an INSERT with a text key.

Trigger: the INSERT goes through a view with an INSTEAD OF trigger. The control inserts into the table.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import start_application

SCHEMA_SQL = """
CREATE TABLE part(id TEXT PRIMARY KEY NOT NULL, name TEXT);
CREATE VIEW part_view AS SELECT * FROM part;
CREATE TRIGGER part_view_insert INSTEAD OF INSERT ON part_view BEGIN INSERT INTO part VALUES (new.id, new.name); END;
"""


def insert_through_view(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    target_name = "part" if is_control else "part_view"
    with start_application(fleet, "hq") as call_application:
        call_application("connect", "main", "")
        key = call_application("getGeneratedKey", "main", f"INSERT INTO {target_name} VALUES ('P1', 'bolt')", "id")
    check_equal(key, "P1", "the generated key")


run_scenario(insert_through_view)
