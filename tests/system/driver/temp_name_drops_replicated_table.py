#!/usr/bin/env python3
"""CLIENT-4: one execute() drops a TEMP table twice with IF EXISTS. The replicated table of that name must remain."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import run_java

DROP_SQL = "DROP TABLE IF EXISTS job"


def drop_twice(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)")
    fleet.add_devices("a")
    steps = [DROP_SQL, DROP_SQL] if is_control else [f"{DROP_SQL}; {DROP_SQL}"]
    run_java("RunStatements", fleet.root / "a", "CREATE TEMP TABLE job(id)", *steps)
    check_equal(
        fleet.query_rows("a", "SELECT name FROM sqlite_schema WHERE name = 'job'"), [("job",)], "replicated table"
    )


run_scenario(drop_twice)
