#!/usr/bin/env python3
"""SCHEMA-10, P1: the archive of dropped data is durable before the drop is.

Trigger: a power loss after 'migrate' undoes each unlink in archive/ that no fsync of that directory has followed,
as POSIX permits. The control has no power loss.
"""

import contextlib
import os
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import JOB_SQL


def drop_column_before_power_loss(fleet: Fleet, is_control: bool) -> None:
    library = fleet.root / "retain_unlinked_journal.so"
    source = Path(__file__).resolve().parents[1] / "support/programs/retain_unlinked_journal.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    archive_directory = fleet.root / HEADQUARTERS / "archive"
    retained_directory = fleet.root / "retained"
    retained_directory.mkdir()
    fleet.environment = os.environ | {
        "LD_PRELOAD": str(library),
        "WATCHED_DIRECTORY": str(archive_directory.resolve()),
        "RETAINED_DIRECTORY": str(retained_directory),
    }
    fleet.start_headquarters(JOB_SQL)  # Either process can write the archive.
    fleet.publish_migration("ALTER TABLE job DROP COLUMN price;")
    fleet.environment = None
    fleet.kill_server(HEADQUARTERS)
    if not is_control:
        for journal in retained_directory.iterdir():
            journal.rename(archive_directory / journal.name)
    fleet.start_server(HEADQUARTERS)
    (archive_file,) = archive_directory.glob("V2-*.db")
    with contextlib.closing(sqlite3.connect(archive_file)) as connection:
        check_equal(connection.execute("SELECT name FROM sqlite_schema").fetchall(), [("job",)], "archived tables")
        check_equal(connection.execute("SELECT * FROM job").fetchall(), [(1, 10), (2, 20)], "archived rows")


run_scenario(drop_column_before_power_loss)
