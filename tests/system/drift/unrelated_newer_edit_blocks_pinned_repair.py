#!/usr/bin/env python3
"""`repair` restores a dropped table on a pinned site whose pin holds no write of that table (X6, N1).

Trigger: Cara, at version 2, writes another table. Ben, who has Ana's pin, updates a row of the table that Ana's client
has dropped. In the control Cara writes nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def repair_pinned_site(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, price); INSERT INTO job VALUES (1, 10);")
    fleet.add_devices("ana", "ben", "cara")
    for site in "ana", "ben":
        fleet.run_command("pin", site, 1)
    fleet.publish_migration("CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT)")
    fleet.execute_sql("ana", "DROP TABLE job")
    fleet.execute_sql("ben", "UPDATE job SET price = 20")
    for site in "ben", "cara":
        fleet.sync_device(site)
    if not is_control:
        fleet.execute_sql("cara", "INSERT INTO note VALUES (1, 'call back')")
        fleet.sync_device("cara")
    result = fleet.run_command("repair", "ana", expected_code=None)
    check_equal(result.returncode, 0, f"repair's exit code, output={result.stdout + result.stderr!r}")
    fleet.sync_device("ana")
    check_equal(fleet.query_rows("ana", "SELECT * FROM job"), [(1, 20)], "the jobs at site=ana")


run_scenario(repair_pinned_site)
