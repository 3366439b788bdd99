#!/usr/bin/env python3
"""R6, C1: a script whose key change collides with a later UNIQUE value gives the rows of a merge, on every site.

Trigger: another site gives another row the same code. In the control the codes differ.
The script also has a statement without a comment `clock`, and a migration's trigger must fire for none.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import run_sql_file

SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT UNIQUE, note TEXT, revision INTEGER DEFAULT 0);
INSERT INTO part(id, code) VALUES (1, 'A'), (2, 'B'), (3, 'C');
CREATE TRIGGER count_revision AFTER UPDATE OF note ON part BEGIN
  UPDATE part SET revision = revision + 1 WHERE id = NEW.id;
END;
"""


def replay_collision(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("old", "office", "new")
    fleet.execute_sql("old", "UPDATE part SET id = 7, code = 'X' WHERE id = 1; UPDATE part SET note = 'n' WHERE id = 3")
    later_code = "Y" if is_control else "X"
    fleet.execute_sql("office", f"UPDATE part SET code = '{later_code}' WHERE id = 2")
    fleet.devices.remove("old")
    fleet.sync_all()
    script_file = fleet.root / "unsent.sql"
    fleet.run_command("export", "old", script_file)
    script_file.write_text(
        script_file.read_text().replace("\nUPDATE ", "\nUPDATE part SET note = 'added' WHERE id = 2;\nUPDATE ", 1)
    )
    result = run_sql_file(fleet, "new", script_file)
    check_equal(result.returncode, 0, f"the exit code of sql, with stderr={result.stderr!r}")
    check_equal("violations" in result.stderr, not is_control, f"the warning in stderr={result.stderr!r}")
    fleet.check_all_devices("PRAGMA integrity_check", [("ok",)])
    fleet.sync_all()
    fleet.check_all_devices(
        "SELECT * FROM part ORDER BY id", [(2, later_code, "added", 0), (3, "C", "n", 1), (7, "X", None, 0)]
    )


run_scenario(replay_collision)
