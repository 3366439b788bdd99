#!/usr/bin/env python3
"""B3, QUARANTINE-1: a pinned site must hold a newer write, or apply it to the column that its author wrote."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = """
CREATE TABLE job(id INTEGER PRIMARY KEY, owner TEXT, previous_owner TEXT);
INSERT INTO job VALUES (1, 'ann', NULL);
"""


def write_after_value_move(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a", "pinned")
    fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration(
        f"UPDATE job SET previous_owner = {'trim(owner)' if is_control else 'owner'}, owner = 'pool';"
    )
    fleet.sync_all()
    fleet.execute_sql("a", "UPDATE job SET previous_owner = 'carl'")
    fleet.sync_all()
    check_equal(fleet.query_rows("pinned", "SELECT owner FROM job"), [("ann",)], "owner on the pinned site")


run_scenario(write_after_value_move)
