#!/usr/bin/env python3
"""CLIENT-14: a `sql` script whose pragmas are all at its start or end changes nothing if a statement fails.

Trigger: `defer_foreign_keys` precedes another leading pragma, or follows another trailing one, as Prisma writes them.
The control reverses each pair.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def fail_script_with_pragmas(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY); INSERT INTO job VALUES (1), (2), (3)")
    step = -1 if is_control else 1
    leading_sql = "".join(["PRAGMA defer_foreign_keys = ON;", "PRAGMA foreign_keys = OFF;"][::step])
    trailing_sql = "".join(["PRAGMA foreign_keys = ON;", "PRAGMA defer_foreign_keys = OFF;"][::step])
    failing_sql = "DELETE FROM job WHERE id = {}; INSERT INTO job VALUES (3);"
    for script in (leading_sql + failing_sql.format(1), failing_sql.format(2) + trailing_sql):
        fleet.run_command("sql", "hq", script, expected_code=1)
    check_equal(fleet.query_rows("hq", "SELECT id FROM job"), [(1,), (2,), (3,)], "rows after two failed scripts")


run_scenario(fail_script_with_pragmas)
