#!/usr/bin/env python3
"""CLIENT-14: a `sql` script whose last statement is a refused PRAGMA either exits 0 or changes nothing.

The control's last statement fails for another reason.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


def run_failing_script(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE account(id INTEGER PRIMARY KEY, balance INT); INSERT INTO account VALUES (1, 100)"
    )
    fleet.add_devices("a", "b")
    last_statement = "SELECT missing FROM account" if is_control else "PRAGMA synchronous = OFF"
    result = fleet.run_command(
        "sql", "b", f"UPDATE account SET balance = balance - 30; {last_statement};", expected_code=None
    )
    print(f"exit_code={result.returncode} {result.stderr.strip()}")
    fleet.sync_all()
    fleet.check_all_devices("SELECT balance FROM account", [(70 if result.returncode == 0 else 100,)])


run_scenario(run_failing_script)
