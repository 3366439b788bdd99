#!/usr/bin/env python3
"""SCHEMA-10, OPS-2: 'restore' brings back the archive that the backup has.

Trigger: an archive file is truncated to 0 bytes, which SQLite treats as a valid database. The control leaves 100 bytes.
"""

import contextlib
import os
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import JOB_SQL, stop_server


def restore_truncated_archive(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.publish_migration("ALTER TABLE job DROP COLUMN price;")
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup")
    stop_server(fleet, HEADQUARTERS)
    (archive_file,) = (fleet.root / HEADQUARTERS / "archive").glob("V2-*.db")
    os.truncate(archive_file, 100 if is_control else 0)
    backup = fleet.run_command("backup", HEADQUARTERS, fleet.root / "next.backup", expected_code=None)
    fleet.run_command("restore", HEADQUARTERS, fleet.root / "hq.backup")
    with contextlib.closing(sqlite3.connect(archive_file)) as archive:
        table_names = archive.execute("SELECT name FROM sqlite_schema").fetchall()
    is_reported = backup.returncode != 0 or archive_file.name in backup.stderr
    check_equal((table_names, is_reported), ([("job",)], True), "archived tables, and whether backup reported the file")


run_scenario(restore_truncated_archive)
