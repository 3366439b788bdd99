#!/usr/bin/env python3
"""CLIENT-6, P6: SQLite rolls back a driver transaction begun with BEGIN IMMEDIATE. Its later statements must not
commit."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.java_clients import run_java

SCHEMA_SQL = """
CREATE TABLE posting(id INTEGER PRIMARY KEY, amount INTEGER);
CREATE TRIGGER refuse_zero BEFORE INSERT ON posting WHEN NEW.amount = 0 BEGIN SELECT RAISE(ROLLBACK, 'amount is 0'); END;
"""


def continue_after_rollback(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    begin, rollback = ("setAutoCommit(false)", "rollback()") if is_control else ("BEGIN IMMEDIATE", "ROLLBACK")
    inserts = [f"INSERT INTO posting(amount) VALUES ({amount})" for amount in (-100, 0, 100)]
    run_java("RunStatements", fleet.root / "a", begin, *inserts, rollback)
    fleet.sync_all()
    fleet.check_all_devices("SELECT amount FROM posting", [])


run_scenario(continue_after_rollback)
