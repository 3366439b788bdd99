#!/usr/bin/env python3
"""CLIENT-14, P6: a transfer commits between two queries of one script. The script must see both of its rows or
neither."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

# The second result exceeds a pipe's buffer, so the script waits there until it is read.
SCRIPT = """
SELECT balance FROM account WHERE id = 1;
WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series WHERE id < 200000) SELECT id FROM series;
SELECT balance FROM account WHERE id = 2;
"""


def read_during_transfer(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE account(id INTEGER PRIMARY KEY, balance INTEGER); INSERT INTO account VALUES (1, 100), (2, 0);"
    )
    fleet.add_devices("a")
    script = f"BEGIN DEFERRED; {SCRIPT} COMMIT;" if is_control else SCRIPT
    with subprocess.Popen(
        [fleet.launcher, "sql", fleet.root / "a", script, "--csv"], stdout=subprocess.PIPE, text=True
    ) as process:
        process.stdout.readline()
        first_balance = int(process.stdout.readline())
        fleet.execute_sql("a", "UPDATE account SET balance = 100 - balance")
        second_balance = int(process.stdout.readlines()[-1])
    check_equal(first_balance + second_balance, 100, "sum of the balances")


run_scenario(read_during_transfer)
