#!/usr/bin/env python3
"""CLIENT-12: SQLite refuses an UPDATE OR REPLACE whose row references the row that it replaces.

Trigger: the UPDATE also takes the primary key of a third row. The control takes an unused key.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario


def update_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE part(id INTEGER PRIMARY KEY, code UNIQUE, parent_id REFERENCES part ON DELETE CASCADE);"
        "INSERT INTO part(id, code) VALUES (1, 'a'), (2, 'b'), (3, 'c')"
    )
    sql = f"UPDATE OR REPLACE part SET id = {4 if is_control else 2}, code = 'a', parent_id = 1 WHERE id = 3"
    fleet.run_command("sql", HEADQUARTERS, sql, expected_code=None)
    check_equal(fleet.query_rows(HEADQUARTERS, "SELECT id FROM part ORDER BY id"), [(1,), (2,), (3,)], "keys of part")


run_scenario(update_key)
