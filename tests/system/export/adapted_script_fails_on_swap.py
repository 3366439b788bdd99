#!/usr/bin/env python3
"""R6: a script in which two rows exchange UNIQUE values still runs if its edits lose their comments `clock`.

The manual tells the operator to remove that comment from an adapted statement.
Trigger: the comments are removed. The control runs the script unchanged.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario
from support.recovery import run_sql_file

SCHEMA_SQL = "CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT UNIQUE); INSERT INTO part VALUES (1, 'A'), (2, 'B');"
SWAP_SQL = """
BEGIN;
UPDATE part SET code = NULL WHERE id = 1;
UPDATE part SET code = 'A' WHERE id = 2;
UPDATE part SET code = 'B' WHERE id = 1;
COMMIT;
"""


def replay_adapted_swap(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("old", "new")
    fleet.execute_sql("old", SWAP_SQL)
    fleet.sync_device("old")
    script_file = fleet.root / "unsent.sql"
    fleet.run_command("export", "old", script_file, "--unreplicated")
    script = script_file.read_text()
    if "Temporary values" not in script:
        raise SetupError(f"the script has no temporary values: {script}")
    if not is_control:
        script_file.write_text(re.sub(r"/\* clock [^*]*\*/ ", "", script))
    result = run_sql_file(fleet, "new", script_file)
    check_equal(result.returncode, 0, f"the exit code of sql, with stderr={result.stderr!r}")
    check_equal(fleet.query_rows("new", "SELECT * FROM part ORDER BY id"), [(1, "B"), (2, "A")], "the parts")


run_scenario(replay_adapted_swap)
