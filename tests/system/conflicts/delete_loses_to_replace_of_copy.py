#!/usr/bin/env python3
"""P9: a DELETE that loses to a REPLACE by another copy of the same site is listed.

In the control the REPLACE is another site's.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def delete_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'base');")
    fleet.add_devices("laptop")
    if is_control:
        fleet.add_devices("copy")
    else:
        fleet.run_command("backup", "laptop", fleet.root / "backup")
        fleet.run_command("restore", "copy", fleet.root / "backup")
    fleet.execute_sql("laptop", "DELETE FROM job")
    fleet.execute_sql("copy", "REPLACE INTO job VALUES (1, 'copy')")
    for site in "laptop", "copy", "laptop":
        fleet.sync_device(site)
    check_equal(fleet.query_rows("laptop", "SELECT * FROM job"), [(1, "copy")], "rows of laptop")
    check_equal(
        fleet.query_rows("laptop", "SELECT column_name FROM syncline_conflicts"), [(None,)], "conflicts of laptop"
    )


run_scenario(delete_row)
