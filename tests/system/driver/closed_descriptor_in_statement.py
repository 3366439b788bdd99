#!/usr/bin/env python3
"""P1: an embedding application reads its site's files during a statement. Every confirmed commit must survive."""

import contextlib
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, SetupError, get_class_path, run_scenario
from support.clocks import JOB_SCHEMA_SQL


def read_files_in_statement(fleet: Fleet, is_control: bool, byte_count: int = 20_000_000) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    file_names = [] if is_control else ["data.db-shm"]
    source_file = Path(__file__).resolve().parents[1] / "support/programs/ReadFilesInStatement.java"
    command = ["java", "-cp", get_class_path(), source_file, fleet.root / "a", str(byte_count), *file_names]
    confirmed_keys = []
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as application:
        if application.stdout.readline() != "ready\n":
            raise SetupError("ReadFilesInStatement has exited")
        with contextlib.suppress(sqlite3.OperationalError):  # The application's lock refuses this write.
            fleet.execute_sql("a", "PRAGMA busy_timeout = 500; INSERT INTO job VALUES (4, 'other process')")
            confirmed_keys.append((4,))
        application.communicate(timeout=60)
    try:
        fleet.query_rows("a", "SELECT * FROM job")
    except sqlite3.DatabaseError as error:
        raise PromiseViolation(f"data.db is corrupt: {error}") from error
    fleet.check_all_devices("SELECT id FROM job WHERE id > 2 ORDER BY id", confirmed_keys)


if __name__ == "__main__":
    run_scenario(read_files_in_statement)
