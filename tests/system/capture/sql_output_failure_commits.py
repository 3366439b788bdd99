#!/usr/bin/env python3
"""CLIENT-14, OPS-14: a failed `sql` script must commit nothing, or its error must say that it is committed.

Trigger: standard output is on a full disk when the script prints its RETURNING rows. The control can write them.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario


def insert_payment(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE payment(id INTEGER PRIMARY KEY, cents INT)")
    with open("/dev/null" if is_control else "/dev/full", "w") as output_file:
        result = subprocess.run(
            [fleet.launcher, "sql", fleet.root / HEADQUARTERS, "INSERT INTO payment(cents) VALUES (500) RETURNING id"],
            stdout=output_file,
            stderr=subprocess.PIPE,
            text=True,
            timeout=300,
        )
    expected_rows = [(500,)] if result.returncode == 0 or "committed" in result.stderr else []
    rows = fleet.query_rows(HEADQUARTERS, "SELECT cents FROM payment")
    check_equal(rows, expected_rows, f"payments after exit code {result.returncode} ({result.stderr})")


run_scenario(insert_payment)
