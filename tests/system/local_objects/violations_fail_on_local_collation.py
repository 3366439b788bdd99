#!/usr/bin/env python3
"""C1: `violations` and `review` must list a merged duplicate, whatever local tables the application has.

Trigger: a local table with a foreign key has a primary key with the application's own collation. The control uses NOCASE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def list_merged_duplicate(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE meter(id INTEGER PRIMARY KEY, serial TEXT UNIQUE);")
    fleet.add_devices("a", "b")
    with fleet.open_database("a") as connection:
        connection.create_collation(
            "UNICODE", lambda x, y: (x.casefold() > y.casefold()) - (x.casefold() < y.casefold())
        )
        collation = "NOCASE" if is_control else "UNICODE"
        connection.execute(
            f"CREATE TABLE local_label(name TEXT COLLATE {collation} PRIMARY KEY, meter_id REFERENCES meter)"
        )
    fleet.execute_sql("a", "INSERT INTO meter VALUES (1, 'SERIAL-7')")
    fleet.execute_sql("b", "INSERT INTO meter VALUES (2, 'SERIAL-7')")
    fleet.sync_all()
    results = {command: fleet.run_command(command, "a", expected_code=None) for command in ("violations", "review")}
    print(*(result.stderr for result in results.values()))
    outcomes = {command: "SERIAL-7" in result.stdout for command, result in results.items()}
    check_equal(outcomes, {"violations": True, "review": True}, "whether the command lists the duplicate")


run_scenario(list_merged_duplicate)
