#!/usr/bin/env python3
"""P9: a laptop inserts a row, its clone inserts that key too, and the laptop then updates another column before it syncs.

The laptop's value that loses to the clone's must be listed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario


def insert_on_both_copies(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, notes TEXT)")
    fleet.add_devices("a")
    fleet.copy_site("a", "clone")
    fleet.devices.append("clone")
    fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'state of a', 'notes of a')")
    fleet.execute_sql("clone", "INSERT INTO job VALUES (1, 'state of clone', 'notes of clone')")
    if not is_control:
        fleet.execute_sql("a", "UPDATE job SET notes = 'new notes'")
    for site in ("clone", "a", "clone", "a"):
        fleet.sync_device(site)
    fleet.check_all_devices("SELECT state FROM job", [("state of clone",)])
    lost_values = fleet.query_rows("a", "SELECT lost_value FROM syncline_conflicts")
    check_true(("state of a",) in lost_values, f"a lists {lost_values}, without 'state of a'")


run_scenario(insert_on_both_copies)
