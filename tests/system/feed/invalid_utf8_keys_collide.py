#!/usr/bin/env python3
"""A mirror has each row of a table whose text keys differ only in bytes that are not UTF-8.

Trigger: an importer has stored two names in Latin-1. In the control they are in UTF-8.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.feeds import create_mirror


def check_scenario(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE customer(name TEXT PRIMARY KEY, number INTEGER);")
    mirror = create_mirror(fleet, HEADQUARTERS)
    for number, name in enumerate(["Müller", "Möller"]):
        encoded_name = name.encode("utf-8" if is_control else "latin-1").hex()
        fleet.execute_sql(HEADQUARTERS, f"INSERT INTO customer VALUES (CAST(x'{encoded_name}' AS TEXT), {number})")
    mirror.read_changes()
    numbers = sorted(row["number"] for row in mirror.rows_by_table["customer"].values())
    check_equal(numbers, [0, 1], "customer.number in the mirror")


run_scenario(check_scenario)
