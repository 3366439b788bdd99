#!/usr/bin/env python3
"""A conflict stays listed when the key of its deleted row is used again after a migration (P9, P11).

Ben deletes a job, and Ana, offline, then writes its note. Ben later inserts another job with that key. Trigger: in
between, version 2 has updated the notes from another table. In the control it has updated another column.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT, note TEXT);
CREATE TABLE setting(id INTEGER PRIMARY KEY, prefix TEXT);
INSERT INTO job VALUES (1, 'boiler', ''), (2, 'pump', '');
INSERT INTO setting VALUES (1, 'UK: ');
"""


def list_values(fleet: Fleet) -> set[object]:
    return {entry["value"] for entry in json.loads(fleet.run_command("review", "ana", "--json").stdout)["entries"]}


def reinsert_after_migration(fleet: Fleet, is_control: bool) -> None:
    column = "title" if is_control else "note"
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ben", "DELETE FROM job WHERE id = 1")
    fleet.execute_sql("ana", "UPDATE job SET note = 'gas leak' WHERE id = 1")
    fleet.sync_all()
    for site in fleet.devices:
        wait_for_corrections(fleet, site)
    fleet.publish_migration(f"UPDATE job SET {column} = (SELECT prefix FROM setting) || {column};")
    fleet.sync_all()
    check_equal(list_values(fleet), {"gas leak"}, "Ana's listed values before the INSERT")
    fleet.execute_sql("ben", "INSERT INTO job VALUES (1, 'valve', 'all fine')")
    fleet.sync_all()
    fleet.check_all_devices("SELECT note FROM job WHERE id = 1", [("all fine",)])
    check_equal(list_values(fleet), {"gas leak"}, "Ana's listed values after the INSERT")


run_scenario(reinsert_after_migration)
