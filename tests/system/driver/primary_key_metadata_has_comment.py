#!/usr/bin/env python3
"""A2: `DatabaseMetaData.getPrimaryKeys` gives the same rows for a replica as for the adopted database.

The table has a UNIQUE column before its composite key. The control omits UNIQUE.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_class_path, run_scenario

PROGRAM_FILE = Path(__file__).resolve().parents[1] / "support/programs/ReadPrimaryKeys.java"


def read_primary_keys(url: str) -> list[str]:
    command = ["java", "-cp", get_class_path(), PROGRAM_FILE, url, "line"]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()


def compare_metadata(fleet: Fleet, is_control: bool) -> None:
    constraint = "" if is_control else "UNIQUE"
    fleet.start_headquarters(
        f"CREATE TABLE line(job_id INT, line_no INT, serial TEXT {constraint}, PRIMARY KEY(job_id, line_no));"
    )
    check_equal(
        read_primary_keys(f"jdbc:syncline:{fleet.root / 'hq'}"),
        read_primary_keys(f"jdbc:sqlite:{fleet.root / 'base.db'}"),
        "COLUMN_NAME, KEY_SEQ and PK_NAME",
    )


run_scenario(compare_metadata)
