#!/usr/bin/env python3
"""CLIENT-5: one Statement runs a query and, after a sync, an UPDATE. No connection holds the lock, so the UPDATE
must succeed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import run_java


def reuse_statement(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');")
    fleet.add_devices("a")
    output = run_java("ReuseStatement", fleet.root / "a", not is_control)
    check_equal(output, {"update": "ok", "retry": "ok", "other_statement": "ok"}, "writes")


run_scenario(reuse_statement)
