#!/usr/bin/env python3
"""P1: an application that reads data.db-shm during its commit does not overwrite the commit of another process.

Plain SQLite does, which shows that the trigger works.
"""

import contextlib
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_class_path, run_scenario

SOURCE_FILE = Path(__file__).resolve().parents[1] / "support/programs/ReadFilesInCommit.java"


def insert_during_commit(
    fleet: Fleet, site: str, url: str, begin_sql: str = "BEGIN"
) -> tuple[list[tuple[object, ...]], str]:
    """Return the rows once the application has inserted row 1 and another process row 2, and the application's error."""
    command = ["java", "-cp", get_class_path(), SOURCE_FILE, url, fleet.root / site / "data.db-shm", begin_sql]
    pipe = subprocess.PIPE
    with fleet.open_database(site) as other:
        other.execute("CREATE TABLE local_note(body)")  # With an empty WAL, SQLite would notice the other commit.
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as application:
            check_equal(application.stdout.readline(), "ready\n", f"{site}: output")
            is_confirmed = False
            with contextlib.suppress(sqlite3.OperationalError):  # The application's lock refuses this write.
                other.executescript("PRAGMA busy_timeout = 500; INSERT INTO job VALUES (2)")
                is_confirmed = True
            _, error_text = application.communicate(timeout=120)
        if not is_confirmed:
            other.executescript("PRAGMA busy_timeout = 60000; INSERT INTO job VALUES (2)")
    return fleet.query_rows(site, "SELECT id FROM job"), error_text if application.returncode else ""


def compare_with_plain_sqlite(fleet: Fleet, is_control: bool) -> None:
    (fleet.root / "plain").mkdir()
    fleet.execute_sql("plain", "PRAGMA journal_mode = WAL; CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.run_command("init", "hq", "--from", fleet.root / "plain/data.db")

    check_equal(
        insert_during_commit(fleet, "plain", f"jdbc:sqlite:{fleet.root}/plain/data.db"), ([(1,)], ""), "plain: outcome"
    )
    check_equal(insert_during_commit(fleet, "hq", f"jdbc:syncline:{fleet.root}/hq"), ([(1,), (2,)], ""), "hq: outcome")
    check_equal([warning for warning in fleet.get_status("hq")["warnings"] if "lost" in warning], [], "warnings")


if __name__ == "__main__":
    run_scenario(compare_with_plain_sqlite)
