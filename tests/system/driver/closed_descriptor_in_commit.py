#!/usr/bin/env python3
"""A limit that plain SQLite shares: an application that reads data.db-shm during its commit overwrites the commit of
another process. Plain SQLite reports nothing. The driver fails, and `status` warns.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_open_promise, check_true, get_class_path, run_scenario

SOURCE_FILE = Path(__file__).resolve().parents[1] / "support/programs/ReadFilesInCommit.java"


def overwrite_commit(fleet: Fleet, site: str, url: str) -> tuple[int, str]:
    """Returns the application's exit code and standard error."""
    command = ["java", "-cp", get_class_path(), SOURCE_FILE, url, fleet.root / site / "data.db-shm"]
    pipe = subprocess.PIPE
    with fleet.open_database(site) as other:
        other.execute("CREATE TABLE local_note(body)")  # With an empty WAL, SQLite would notice the other commit.
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as application:
            check_equal(application.stdout.readline(), "ready\n", f"{site}: output")
            other.execute("INSERT INTO job VALUES (2)")
            _, error_text = application.communicate(timeout=120)
    return application.returncode, error_text


def compare_with_plain_sqlite(fleet: Fleet, is_control: bool) -> None:
    (fleet.root / "plain").mkdir()
    fleet.execute_sql("plain", "PRAGMA journal_mode = WAL; CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.run_command("init", "hq", "--from", fleet.root / "plain/data.db")

    check_equal(overwrite_commit(fleet, "plain", f"jdbc:sqlite:{fleet.root}/plain/data.db"), (0, ""), "plain: outcome")
    exit_code, error_text = overwrite_commit(fleet, "hq", f"jdbc:syncline:{fleet.root}/hq")
    check_true(exit_code != 0 and "may or may not be stored" in error_text, f"the driver fails: {error_text}")
    for site in "plain", "hq":
        check_equal(fleet.query_rows(site, "SELECT id FROM job"), [(1,)], f"{site}: rows")
    check_open_promise((2,) in fleet.query_rows("hq", "SELECT id FROM job"), "the other process's commit is lost")
    warnings = fleet.get_status("hq")["warnings"]
    check_true(any("can be lost" in warning for warning in warnings), f"status warns: {warnings}")


run_scenario(compare_with_plain_sqlite)
