#!/usr/bin/env python3
"""MERGE-7, CLIENT-3: `sql` rejects a script that leaves a row without its parent.

Trigger: the script ends with `PRAGMA defer_foreign_keys = OFF`, which runs before the implicit COMMIT and discards
SQLite's count of deferred violations. The control omits that pragma.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def insert_orphan_between_pragmas(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES job)")
    script = "PRAGMA defer_foreign_keys = ON; INSERT INTO job VALUES (1, 99);"
    if not is_control:
        script += "PRAGMA defer_foreign_keys = OFF;"
    result = fleet.run_command("sql", "hq", script, expected_code=None)
    check_equal((result.returncode, fleet.query_rows("hq", "SELECT * FROM job")), (1, []), "exit code and rows")


run_scenario(insert_orphan_between_pragmas)
