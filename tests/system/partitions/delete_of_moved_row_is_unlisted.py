#!/usr/bin/env python3
"""P9: a DELETE that a concurrent move to another partition undoes is listed.

A laptop deletes a job offline, and headquarters then moves that job to `southland`.
In the control headquarters saves the job with REPLACE, which also undoes the DELETE.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.partitions import start_regional_fleet


def delete_moved_row(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland")
    fleet.execute_sql("hq", "INSERT INTO job VALUES ('northland', 2, 'cancelled by the customer')")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    fleet.sync_device("van")
    fleet.execute_sql("van", "DELETE FROM job WHERE id = 2")
    if is_control:
        fleet.execute_sql("hq", "REPLACE INTO job VALUES ('northland', 2, 'assigned')")
    else:
        fleet.execute_sql("hq", "UPDATE job SET region = 'southland' WHERE id = 2")
    for _ in range(2):
        fleet.sync_device("van")
    rows = fleet.query_rows("hq", "SELECT * FROM job WHERE id = 2")
    entry_counts = {
        site: json.loads(fleet.run_command("review", site, "--json").stdout)["entry_count"] for site in ("van", "hq")
    }
    check_true(not rows or any(entry_counts.values()), f"the deleted job shows as {rows}; entry_counts={entry_counts}")


run_scenario(delete_moved_row)
