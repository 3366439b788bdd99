#!/usr/bin/env python3
"""CLIENT-3: Statement.executeUpdate must count every row that an UPDATE with RETURNING wrote.

Trigger: setMaxRows(1). The control sets no limit.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.java_clients import run_java


def check_update_count(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job(id) VALUES (1), (2), (3);"
    )
    output = run_java("UpdateWithMaxRows", fleet.root / HEADQUARTERS, 0 if is_control else 1)
    check_equal(output["update_count"], "3", "update count")


run_scenario(check_update_count)
