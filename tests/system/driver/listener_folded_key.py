#!/usr/bin/env python3
"""CLIENT-9: a row with a NOCASE key is merged. onChange must list the key as the table stores it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.java_clients import run_java


def list_changed_keys(fleet: Fleet, is_control: bool) -> None:
    collation = "BINARY" if is_control else "NOCASE"
    fleet.start_headquarters(f"CREATE TABLE work_order(code TEXT, title TEXT, PRIMARY KEY(code COLLATE {collation}))")
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "INSERT INTO work_order VALUES ('WO-17', 'Replace pump')")
    fleet.sync_device("a")
    keys = run_java("ChangedKeys", fleet.root / "b")["keys"]
    rows = fleet.query_rows("b", f"SELECT * FROM work_order WHERE code = '{keys.strip('[]')}'")
    check_true(
        keys in ("[[WO-17]]", "unlisted"), f"onChange lists {keys} for 'WO-17', and a query by that key returns {rows}"
    )


run_scenario(list_changed_keys)
