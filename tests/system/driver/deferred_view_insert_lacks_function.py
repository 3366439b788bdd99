#!/usr/bin/env python3
"""CLIENT-3: a valid INSERT runs with RETURN_GENERATED_KEYS in any kind of transaction.

Trigger: after BEGIN DEFERRED, the target is a local view that calls an application's function.
The control uses BEGIN IMMEDIATE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import run_java
from fleet import Fleet, check_equal, run_scenario


def insert_into_view(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a")
    output = run_java("DeferredViewInsert", fleet.root / "a", "BEGIN IMMEDIATE" if is_control else "BEGIN DEFERRED")
    check_equal(output["result"], "ok", "result of the INSERT")


run_scenario(insert_into_view)
