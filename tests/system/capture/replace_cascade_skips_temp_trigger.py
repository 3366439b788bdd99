#!/usr/bin/env python3
"""CLIENT-12: as in SQLite, a DELETE trigger fires for the rows that the cascade of a REPLACE deletes.

Trigger: the DELETE trigger is TEMP, and the table references itself. The control defines it in the replicated schema.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, parent_id INTEGER REFERENCES part ON DELETE CASCADE);
CREATE TABLE removed_part(id INTEGER PRIMARY KEY);
INSERT INTO part VALUES (1, 'A', NULL), (2, 'B', 1);
"""
TRIGGER_SQL = "TRIGGER part_delete AFTER DELETE ON part BEGIN INSERT INTO removed_part VALUES (old.id); END;"


def replace_parent_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL + (f"CREATE {TRIGGER_SQL}" if is_control else ""))
    trigger_sql = "" if is_control else f"CREATE TEMP {TRIGGER_SQL}"
    fleet.run_command("sql", "hq", trigger_sql + "REPLACE INTO part VALUES (3, 'A', NULL)")
    check_equal(fleet.query_rows("hq", "SELECT id FROM removed_part"), [(2,)], "rows of removed_part")


run_scenario(replace_parent_row)
