#!/usr/bin/env python3
"""A result of getPrimaryKeys() that is not read to its end neither hides later merges nor fails later writes.

The trigger is a UNIQUE column, for which the driver runs its own query. The control's table has none.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import run_java


def write_after_metadata(fleet: Fleet, is_control: bool) -> None:
    constraint = "" if is_control else "UNIQUE"
    fleet.start_headquarters(
        f"CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT {constraint}, price INT);"
        "INSERT INTO job VALUES (1, 'J1', 5);"
    )
    fleet.add_devices("a")
    results = run_java("WriteAfterMetadata", f"jdbc:syncline:{fleet.root / 'a'}")
    check_equal(results, {"price": "6", "update_count": "1"}, "the query and the write after another commit")


run_scenario(write_after_metadata)
