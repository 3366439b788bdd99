#!/usr/bin/env python3
"""CLIENT-4: the driver accepts DDL of local objects that no trigger on a replicated table uses.

Trigger: DROP TABLE of a local table that a local view with an INSTEAD OF trigger reads.
The control's view has no trigger.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_true, run_scenario


def drop_view_source(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a")
    fleet.execute_sql("a", "CREATE TABLE local_draft(note); CREATE VIEW local_notes AS SELECT note FROM local_draft")
    if not is_control:
        fleet.execute_sql(
            "a",
            "CREATE TRIGGER local_insert INSTEAD OF INSERT ON local_notes"
            " BEGIN INSERT INTO local_draft VALUES (NEW.note); END",
        )
    with start_application(fleet, "a") as call_application:
        call_application("connect", "c", "")
        reply = call_application("execute", "c", "DROP TABLE local_draft; DROP VIEW local_notes")
    check_true(not reply.startswith("ERROR"), f"DROP TABLE local_draft: {reply}")


run_scenario(drop_view_source)
