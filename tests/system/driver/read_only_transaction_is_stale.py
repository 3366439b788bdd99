#!/usr/bin/env python3
"""B4, P4: each read-only JDBC transaction sees the site's earlier commits, also through a reused PreparedStatement.

The application reads one row and leaves closing the ResultSet to the next execution. The control closes it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.large_data import run_java


def read_own_writes(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE account(id INTEGER PRIMARY KEY, balance INT); INSERT INTO account VALUES (1, 0), (2, 0)"
    )
    fleet.add_devices("a")
    check_equal(
        run_java("ReadOnlySnapshot", fleet.root / "a", is_control)["values"],
        "[1, 2, 3]",
        "the balances that three transactions read",
    )


run_scenario(read_own_writes)
