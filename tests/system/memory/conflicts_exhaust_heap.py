#!/usr/bin/env python3
"""CONFLICT-1, P9: the command conflicts lists 20 overwritten values of 25 MB. The control's have 25 kB."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE attachment(id INTEGER PRIMARY KEY, content BLOB);
WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series LIMIT 20)
INSERT INTO attachment SELECT id, NULL FROM series;
"""


def list_large_conflicts(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", f"UPDATE attachment SET content = zeroblob({25_000 if is_control else 25_000_000})")
    fleet.execute_sql(HEADQUARTERS, "UPDATE attachment SET content = x'01'")
    fleet.sync_all()
    result = fleet.run_command("conflicts", "a", expected_code=None)
    check_equal(
        (result.returncode, result.stdout.count("overwritten")),
        (0, 20),
        f"exit code and listed conflicts (stderr={result.stderr!r})",
    )


run_scenario(list_large_conflicts)
