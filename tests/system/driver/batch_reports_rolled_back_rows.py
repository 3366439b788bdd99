#!/usr/bin/env python3
"""A2, B1: the entries that an auto-commit batch reports as successful must be stored.

Trigger: the third of three inserts breaks a deferred foreign key, or fires a trigger with RAISE(ROLLBACK).
The control uses an immediate foreign key and RAISE(ABORT).
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, get_class_path, run_scenario

PROGRAM_PATH = Path(__file__).resolve().parents[1] / "support/programs/ResumeBatch.java"
SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY);
INSERT INTO job VALUES (1);
CREATE TABLE job_payment(id TEXT PRIMARY KEY, job_id INTEGER REFERENCES job {deferral});
CREATE TABLE cash_payment(id TEXT PRIMARY KEY, amount INTEGER);
CREATE TRIGGER cash_payment_check BEFORE INSERT ON cash_payment WHEN new.amount < 0 BEGIN
  SELECT RAISE({action}, 'negative amount');
END;
"""


def run_batch(fleet: Fleet, site: str, *arguments: object) -> int:
    """Return the number of entries that the driver reports as successful."""
    url = f"jdbc:syncline:{fleet.root / site}"
    command = ["java", "-cp", get_class_path(), PROGRAM_PATH, url, *map(str, arguments)]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    print(output, end="")
    return int(dict(line.split("=", 1) for line in output.splitlines())["successful_count"])


def compare_counts_with_rows(fleet: Fleet, is_control: bool) -> None:
    deferral, action = ("", "ABORT") if is_control else ("DEFERRABLE INITIALLY DEFERRED", "ROLLBACK")
    fleet.start_headquarters(SCHEMA_SQL.format(deferral=deferral, action=action))
    fleet.add_devices("a")
    tables = ("job_payment", "cash_payment")
    reported_counts = {table: run_batch(fleet, "a", f"INSERT INTO {table} VALUES (?, ?)", -1) for table in tables}
    fleet.sync_device("a")
    for site in ("a", HEADQUARTERS):
        row_counts = {table: fleet.query_rows(site, f"SELECT count(*) FROM {table}")[0][0] for table in tables}
        check_equal(row_counts, reported_counts, f"rows on {site}, by the update counts of the batches")


if __name__ == "__main__":
    run_scenario(compare_counts_with_rows)
