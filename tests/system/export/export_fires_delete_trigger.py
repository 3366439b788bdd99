#!/usr/bin/env python3
"""OPS-12: the script of 'export' must not delete rows that its author kept.

Trigger: an unsent key change, which the script writes as DELETE and INSERT, in a table with a DELETE trigger.
The control updates another column.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import run_sql_file

SCHEMA_SQL = """
CREATE TABLE part(code TEXT PRIMARY KEY, name TEXT);
CREATE TABLE note(id INTEGER PRIMARY KEY, code TEXT, body TEXT);
CREATE TRIGGER part_delete AFTER DELETE ON part BEGIN DELETE FROM note WHERE code = old.code; END;
CREATE TRIGGER part_rename AFTER UPDATE OF code ON part BEGIN
  UPDATE note SET code = new.code WHERE code = old.code;
END;
INSERT INTO part VALUES ('P-1', 'pump');
INSERT INTO note VALUES (1, 'P-1', 'inspected');
"""


def replay_exported_key_change(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.join_site("old", "device")
    fleet.add_devices("new", "other")
    fleet.execute_sql("old", f"UPDATE part SET {'name' if is_control else 'code'} = 'P-2'")
    fleet.run_command("revoke", HEADQUARTERS, "old")
    fleet.run_command("export", "old", fleet.root / "unsent.sql")
    run_sql_file(fleet, "new", fleet.root / "unsent.sql").check_returncode()
    fleet.sync_all()
    query = "SELECT * FROM note"
    check_equal(fleet.query_rows("other", query), fleet.query_rows("old", query), "rows of note on a third device")


run_scenario(replay_exported_key_change)
