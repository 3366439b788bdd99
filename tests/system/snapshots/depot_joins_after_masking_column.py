#!/usr/bin/env python3
"""A depot that joins after a column was masked and dropped stores none of its values, and still merges late edits.

The control drops the column without a transform that reads it.
"""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario, wait_until

LABEL_SQL = "SELECT label FROM customer ORDER BY id"


def join_depot_after_masking(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE customer(id INTEGER PRIMARY KEY, kind TEXT, account TEXT);"
        "INSERT INTO customer VALUES (1, 'giro', 'EDITED-ACCOUNT-1111'), (2, 'giro', 'OTHER-ACCOUNT-2222')"
    )
    fleet.add_devices("offline")
    suffix_sql = "''" if is_control else "substr(account, -4)"
    fleet.publish_migration(
        f"ALTER TABLE customer ADD label TEXT; UPDATE customer SET label = kind || {suffix_sql};"
        "ALTER TABLE customer DROP account;"
    )
    fleet.add_depot("depot")
    check_value_absent(fleet, b"-ACCOUNT-")

    fleet.execute_sql("offline", "UPDATE customer SET kind = 'card' WHERE id = 1")
    fleet.sync_device("offline")
    expected_rows = [("card",), ("giro",)] if is_control else [("card1111",), ("giro2222",)]
    wait_until(
        lambda: all(fleet.query_rows(site, LABEL_SQL) == expected_rows for site in (HEADQUARTERS, "depot")),
        "both depots merge the late edit",
    )
    check_value_absent(fleet, b"OTHER-ACCOUNT")


def check_value_absent(fleet: Fleet, value: bytes) -> None:
    for name in ("data.db", "data.db-wal"):
        with contextlib.suppress(FileNotFoundError):
            check_true(value not in (fleet.root / "depot" / name).read_bytes(), f"{name} of the depot has {value!r}")


run_scenario(join_depot_after_masking)
