#!/usr/bin/env python3
"""R6: `syncline sql` runs the script that `export` wrote for a revoked laptop, with the default heap.

Trigger: the unsent edits are PHOTO_COUNT photos of 4 MB, each in its own transaction, and one of nearly the largest size.
The control's photos have 40 kB.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario
from support.large_data import PHOTO_TABLE_SQL

PHOTO_COUNT = int(os.getenv("PHOTO_COUNT", 25))
PHOTOS_SQL = "SELECT id, length(content), hex(substr(content, -16)) FROM photo ORDER BY id"


def replay_export(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(PHOTO_TABLE_SQL)
    fleet.add_devices("old", "new")
    for key in range(PHOTO_COUNT):
        fleet.execute_sql("old", f"INSERT INTO photo VALUES ({key}, randomblob({40_000 if is_control else 4_000_000}))")
    fleet.execute_sql("old", f"INSERT INTO photo VALUES (-2, randomblob({40_000 if is_control else 33_000_000}))")
    fleet.run_command("revoke", "hq", "old")
    script_file = fleet.root / "unsent.sql"
    fleet.run_command("export", "old", script_file)
    with open(script_file, "rb") as script:
        result = subprocess.run(
            [fleet.launcher, "sql", fleet.root / "new"], stdin=script, capture_output=True, text=True, timeout=600
        )
    check_true(
        result.returncode == 0,
        f"sql with a script of {script_file.stat().st_size} bytes: exit {result.returncode}: {result.stderr[-400:]}",
    )
    check_equal(fleet.query_rows("new", PHOTOS_SQL), fleet.query_rows("old", PHOTOS_SQL), "photos at site=new")


run_scenario(replay_export)
