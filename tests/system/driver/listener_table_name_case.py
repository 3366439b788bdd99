#!/usr/bin/env python3
"""CLIENT-9: findKeys("workorder") does not claim that no row of the table WorkOrder has changed. SQL ignores that letter case.

The control passes the declared spelling.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.large_data import run_java


def list_changed_keys(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE WorkOrder(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO WorkOrder VALUES (1, 'open')"
    )
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "UPDATE workorder SET state = 'done'")
    fleet.sync_device("a")
    keys = run_java("ListChangedKeys", fleet.root / "b", "WorkOrder" if is_control else "workorder")["keys"]
    check_true(keys in ("[[1]]", "unlisted"), f"findKeys: expected [[1]] or an empty Optional, got {keys}")


run_scenario(list_changed_keys)
