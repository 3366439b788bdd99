#!/usr/bin/env python3
"""P6: a query sees a transaction whole, or fails.

Trigger: the application reads data.db-shm between two rows, then another process commits and checkpoints.
The control reads another file.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import get_java_command
from fleet import Fleet, SetupError, check_true, run_scenario


def sum_balances(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE account(id INTEGER PRIMARY KEY, balance INT);"
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 10000)"
        " INSERT INTO account SELECT i, 10 FROM n"
    )
    fleet.add_devices("a")
    command = get_java_command("ReadAfterLockLoss", fleet.root / "a", "identity" if is_control else "data.db-shm")
    with subprocess.Popen(command, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        if process.stdout.readline() != "ready\n":
            raise SetupError("ReadAfterLockLoss did not open its query")
        time.sleep(3)
        fleet.execute_sql(
            "a", "UPDATE account SET balance = iif(id = 1, 5, 15) WHERE id IN (1, 10000); PRAGMA wal_checkpoint"
        )
        reply = process.communicate("\n", timeout=60)[0].strip()
    check_true(reply == "100000" or reply.startswith("ERROR"), f"total={reply}, but every commit has 100000")


run_scenario(sum_balances)
