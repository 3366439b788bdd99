#!/usr/bin/env python3
"""CLIENT-3: a batch of INSERTs has no result set, so closeOnCompletion() must not close it, as in sqlite-jdbc and 0.2.0.

Trigger: closeOnCompletion() on a prepared INSERT into a table with a text key. The control omits that call.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import run_java
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario


def run_batch(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(code TEXT PRIMARY KEY)")
    method_name = "executeBatch" if is_control else "closeOnCompletion"
    output = run_java("RunKeyedInsert", fleet.root / HEADQUARTERS, "INSERT INTO part VALUES (?)", method_name)
    check_equal(output["result"], "[1, 1]", "update counts")


run_scenario(run_batch)
