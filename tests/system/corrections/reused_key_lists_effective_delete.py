#!/usr/bin/env python3
"""A late DELETE that has taken effect is not listed, also if its author later uses the key again (P12, R2).

Version 2 gives the jobs new keys. Ben's late DELETE is corrected, and he migrates. Trigger: he then inserts a job with
the key that the deleted one had. Ana's late edit of another job makes headquarters run the file again.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'first'), (2, 'second');"
RENUMBER_SQL = """
CREATE TABLE work(id INTEGER PRIMARY KEY, note TEXT);
INSERT INTO work SELECT id + 1000, note FROM job;
DROP TABLE job;
"""


def reuse_deleted_key(fleet: Fleet, is_control: bool) -> None:
    new_id = 1003 if is_control else 1001
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ben", "DELETE FROM job WHERE id = 1")
    fleet.execute_sql("ana", "UPDATE job SET note = 'late' WHERE id = 2")
    fleet.publish_migration(RENUMBER_SQL)
    fleet.sync_device("ben")
    wait_for_corrections(fleet, "ben")
    fleet.sync_device("ben")
    fleet.execute_sql("ben", f"INSERT INTO work VALUES ({new_id}, 'new')")
    for site in "ben", "ana":
        fleet.sync_device(site)
        wait_for_corrections(fleet, site)
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM work ORDER BY note", [(1002, "late"), (new_id, "new")])
    entries = json.loads(fleet.run_command("review", "ben", "--json").stdout)["entries"]
    check_equal([(entry["kind"], entry["key"]) for entry in entries], [], "Ben's entries")


run_scenario(reuse_deleted_key)
