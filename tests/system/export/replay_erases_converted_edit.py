#!/usr/bin/env python3
"""R6, L1: a replayed edit that has no later write reaches the converted column, or is reported.

Trigger: the laptop writes both inputs of a conversion in two statements, and the second one loses to a later write.
In the control the statements have the other order.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.recovery import run_sql_file

SCHEMA_SQL = """
CREATE TABLE line(id INTEGER PRIMARY KEY, quantity INTEGER, price INTEGER);
INSERT INTO line VALUES (1, 1, 10);
"""
MIGRATION_SQL = """
ALTER TABLE line ADD total INTEGER; UPDATE line SET total = quantity * price;
ALTER TABLE line DROP quantity; ALTER TABLE line DROP price;
"""


def replay_two_inputs(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    statements = ["UPDATE line SET quantity = 5", "UPDATE line SET price = 11"]
    for sql in reversed(statements) if is_control else statements:
        fleet.execute_sql("laptop", sql)
    fleet.execute_sql(HEADQUARTERS, "UPDATE line SET price = 12")
    fleet.publish_migration(MIGRATION_SQL)
    script_file = fleet.root / "unsent.sql"
    fleet.run_command("export", "laptop", script_file)
    result = run_sql_file(fleet, HEADQUARTERS, script_file)
    rows = fleet.query_rows(HEADQUARTERS, "SELECT total FROM line")
    check_equal(rows, [(60,)], f"the total, with exit_code={result.returncode} and stderr={result.stderr!r}")


run_scenario(replay_two_inputs)
