#!/usr/bin/env python3
"""CLIENT-3: with RETURN_GENERATED_KEYS, an insert with RETURNING must return the key of every inserted row.

Trigger: it runs through executeQuery(), the only call that yields its RETURNING rows. The control uses executeUpdate().
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import run_java
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario


def read_generated_keys(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(code TEXT PRIMARY KEY, price INT DEFAULT 5)")
    sql = "INSERT INTO part(code) VALUES (?) RETURNING price"
    method_name = "executeUpdate" if is_control else "executeQuery"
    output = run_java("RunKeyedInsert", fleet.root / HEADQUARTERS, sql, method_name)
    check_equal(output["result"], "[P-1]", "generated keys")


run_scenario(read_generated_keys)
