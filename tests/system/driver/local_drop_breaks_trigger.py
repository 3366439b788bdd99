#!/usr/bin/env python3
"""P7, CLIENT-4: DDL that the driver accepts must not stop merges.

Trigger: DROP TABLE of a local table that a local trigger on a replicated table writes. The control drops nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_equal, run_scenario


def drop_trigger_target(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a", "b")
    with start_application(fleet, "a") as call_application:
        call_application("connect", "c", "")
        call_application(
            "execute",
            "c",
            "CREATE TABLE local_log(id);"
            "CREATE TRIGGER local_job AFTER INSERT ON job BEGIN INSERT INTO local_log VALUES (NEW.id); END",
        )
        if not is_control:
            call_application("execute", "c", "DROP TABLE local_log")
    fleet.execute_sql("b", "INSERT INTO job VALUES (1)")
    fleet.sync_device("b")
    fleet.run_command("sync", "a", expected_code=None)
    check_equal(fleet.query_rows("a", "SELECT id FROM job"), [(1,)], "rows of a")


run_scenario(drop_trigger_target)
