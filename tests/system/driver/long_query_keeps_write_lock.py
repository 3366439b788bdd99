#!/usr/bin/env python3
"""A4: a transaction that has only read must release the write lock after two seconds.

Trigger: one slow aggregate query on a default connection with auto-commit off. The control calls setReadOnly(true).
"""

import sqlite3
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, get_class_path, run_scenario

PROGRAM_PATH = Path(__file__).resolve().parents[1] / "support/programs/RunLongQuery.java"
SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, hours INTEGER);
WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 60000) INSERT INTO job SELECT i, i % 100 FROM n;
"""
REPORT_SQL = "SELECT count(*) FROM job AS x JOIN job AS y ON x.hours < y.hours"
BUSY_TIMEOUT_S = 15


def save_beside_report(fleet: Fleet, is_control: bool, report_sql: str = REPORT_SQL) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a")
    command = [
        "java",
        "-cp",
        get_class_path(),
        PROGRAM_PATH,
        f"jdbc:syncline:{fleet.root / 'a'}",
        report_sql,
        str(is_control),
    ]
    report = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    try:
        report.stdout.readline()
        time.sleep(3)
        connection = sqlite3.connect(fleet.root / "a/data.db", timeout=BUSY_TIMEOUT_S, isolation_level=None)
        try:
            connection.execute("UPDATE job SET hours = 7 WHERE id = 1")
            outcome = "saved"
        except sqlite3.OperationalError as error:
            outcome = str(error)
        if report.poll() is not None:
            raise SetupError("the query ended before the save")
    finally:
        report.kill()
        report.wait()
    check_equal(outcome, "saved", f"a save 3 s after the start of the query, with a busy timeout of {BUSY_TIMEOUT_S} s")


if __name__ == "__main__":
    run_scenario(save_beside_report)
