#!/usr/bin/env python3
"""CLIENT-6, P6: after SQLite rolls back, ROLLBACK TO an inner savepoint does not resume auto-commit."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_true, run_scenario


def continue_outer_savepoint(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE posting(id INTEGER PRIMARY KEY, amount INT)")
    fleet.add_devices("a", "b")
    with start_application(fleet, "a") as call_application:
        call_application("connect", "c", "")
        for sql in (
            "BEGIN" if is_control else "SAVEPOINT transfer",
            "INSERT INTO posting VALUES (1, -100)",
            "SAVEPOINT optional_step",
            "INSERT OR ROLLBACK INTO posting VALUES (1, 0)",
            "ROLLBACK TO optional_step",
            "INSERT INTO posting VALUES (2, 100)",
            "COMMIT" if is_control else "RELEASE transfer",
        ):
            call_application("execute", "c", sql)
    fleet.sync_all()
    rows = fleet.query_rows("b", "SELECT * FROM posting")
    check_true(len(rows) != 1, f"b has half of the transaction: {rows}")


run_scenario(continue_outer_savepoint)
