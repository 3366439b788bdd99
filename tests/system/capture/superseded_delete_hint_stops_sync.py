#!/usr/bin/env python3
"""P7: a site merges an edit of a row whose DELETE has a duplicate_rows hint and has lost to a later DELETE."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def update_deleted_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT);")
    fleet.execute_sql("hq", "INSERT INTO job VALUES (1, 'new'), (2, 'new')")
    fleet.add_devices("a", "b", "c", "d")
    fleet.sync_all()
    fleet.execute_sql("a", "DELETE FROM job WHERE id = 1; INSERT INTO job VALUES (7, 'replacement')")
    fleet.execute_sql("b", "DELETE FROM job; INSERT INTO job VALUES (8, 'replacement')")
    if not is_control:
        fleet.execute_sql("c", "DELETE FROM job WHERE id = 1")  # The trigger.
    for site in "abcba":
        fleet.sync_device(site)
    fleet.execute_sql("d", "UPDATE job SET note = 'late'")
    fleet.sync_device("d")
    result = fleet.run_command("sync", "b", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of site=b ({result.stderr})")


run_scenario(update_deleted_row)
