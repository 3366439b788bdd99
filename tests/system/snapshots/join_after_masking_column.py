#!/usr/bin/env python3
"""A device that joins after a column was masked and dropped stores none of its values, and late edits still apply.

The control drops the column without a transform that reads it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario, wait_until

LABEL_SQL = "SELECT label FROM customer ORDER BY id"


def join_after_masking(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE customer(id INTEGER PRIMARY KEY, kind TEXT, account TEXT, note TEXT);"
        "INSERT INTO customer VALUES (1, 'giro', 'ACCOUNT-PREFIX-1111', NULL), (2, 'giro', 'ACCOUNT-PREFIX-2222', NULL)"
    )
    fleet.add_devices("online", "offline")
    fleet.execute_sql("online", "INSERT INTO customer VALUES (3, 'giro', 'ACCOUNT-PREFIX-3333', NULL)")
    fleet.sync_all()
    fleet.execute_sql("online", "UPDATE customer SET account = 'ACCOUNT-PREFIX-9999' WHERE id = 2")
    suffix_sql = "''" if is_control else "substr(account, -4)"
    fleet.publish_migration(
        f"ALTER TABLE customer ADD label TEXT; UPDATE customer SET label = kind || {suffix_sql};"
        "ALTER TABLE customer DROP account;"
    )
    fleet.sync_device("online")
    fleet.execute_sql("online", "UPDATE customer SET note = 'recent' WHERE id > 1")
    fleet.sync_device("online")
    wait_until(lambda: fleet.query_rows(HEADQUARTERS, "SELECT count(note) FROM customer") == [(2,)], "hq merges")

    fleet.add_devices("new")
    fleet.sync_device("new")
    for path in (fleet.root / "new").glob("data.db*"):
        check_true(b"ACCOUNT-PREFIX" not in path.read_bytes(), f"{path.name} of the new device has a dropped value")

    fleet.execute_sql("offline", "UPDATE customer SET kind = 'card' WHERE id != 2")
    fleet.sync_all()
    labels = ["card", "giro", "card"] if is_control else ["card1111", "giro9999", "card3333"]
    fleet.check_all_devices(LABEL_SQL, [(label,) for label in labels])
    fleet.run_command("compare", "new")


run_scenario(join_after_masking)
