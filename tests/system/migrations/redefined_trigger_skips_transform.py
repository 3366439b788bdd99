#!/usr/bin/env python3
"""SCHEMA-5, MERGE-6: one file converts an indexed column and then redefines the full-text index's UPDATE trigger.

Searches find the new values. The control publishes the two changes as two files.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.large_data import SEARCH_SQL, SEARCH_UPDATE_TRIGGER_SQL


def convert_and_redefine_trigger(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT); INSERT INTO job VALUES (1, 'furnace')"
    )
    fleet.add_devices("a")
    fleet.publish_migration(SEARCH_SQL)
    fleet.sync_all()
    files = [
        "UPDATE job SET notes = replace(notes, 'furnace', 'boiler');",
        "DROP TRIGGER local_search_update;"
        + SEARCH_UPDATE_TRIGGER_SQL.replace("AFTER UPDATE", "AFTER UPDATE OF notes"),
    ]
    for sql in files if is_control else ["".join(files)]:
        fleet.publish_migration(sql)
    fleet.sync_all()
    fleet.check_all_devices("SELECT notes, (SELECT count(*) FROM local_search('boiler')) FROM job", [("boiler", 1)])


run_scenario(convert_and_redefine_trigger)
