#!/usr/bin/env python3
"""P1: an embedding application reads its site's files during a transaction. Every confirmed commit must survive."""

import contextlib
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, get_class_path, run_scenario
from support.clocks import JOB_SCHEMA_SQL


def read_files_in_transaction(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    file_names = [] if is_control else ["data.db", "data.db-shm"]
    source_file = Path(__file__).resolve().parents[1] / "support/programs/ReadFilesInTransaction.java"
    command = ["java", "-cp", get_class_path(), source_file, fleet.root / "a", *file_names]
    confirmed_keys = []
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as application:
        if application.stdout.readline() != "ready\n":
            raise SetupError("ReadFilesInTransaction has exited")
        with contextlib.suppress(sqlite3.OperationalError):  # The application's lock refuses this write.
            fleet.execute_sql("a", "PRAGMA busy_timeout = 500; INSERT INTO job VALUES (4, 'other process')")
            confirmed_keys.append((4,))
        if "committed" in application.communicate(timeout=60)[0]:
            confirmed_keys.append((3,))
    fleet.check_all_devices("SELECT id FROM job WHERE id > 2 ORDER BY id", sorted(confirmed_keys))


run_scenario(read_files_in_transaction)
