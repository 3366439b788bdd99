#!/usr/bin/env python3
"""SCHEMA-9: a laptop migrates although a NOT NULL generated column rejects a transform's result and every fallback.

In the control the draft of the late row has the extracted member.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def copy_incomplete_document(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, details, draft, due AS (details ->> '$.due') NOT NULL)"
    )
    fleet.add_devices("laptop")
    member_name = "due" if is_control else "note"
    fleet.execute_sql("laptop", f"INSERT INTO job VALUES (1, json_object('due', 1), json_object('{member_name}', 2))")
    fleet.publish_migration("UPDATE job SET details = draft;")
    fleet.run_command("sync", "laptop", expected_code=None)
    check_equal(fleet.get_status("laptop")["schema_version"], 2, "laptop: schema_version")


run_scenario(copy_incomplete_document)
