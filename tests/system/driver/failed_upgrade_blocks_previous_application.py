#!/usr/bin/env python3
"""N2: if an application cannot open because its migration awaits a correction, the previous application still opens.

The trigger is a release with two migrations, of which the second is corrected. The control publishes them as one file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario
from support.java_clients import start_application

ADD_COLUMN_SQL = "ALTER TABLE job ADD note TEXT;"
COPY_ROWS_SQL = """
CREATE TABLE invoice(job_id INTEGER PRIMARY KEY, price INT);
INSERT INTO invoice SELECT id, price FROM job;
"""


def open_previous_application(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 5)")
    fleet.add_devices("laptop")
    with start_application(fleet, "laptop") as call_application:
        call_application("connect", "old", "?schemaVersion=1")
        for sql in [ADD_COLUMN_SQL + COPY_ROWS_SQL] if is_control else [ADD_COLUMN_SQL, COPY_ROWS_SQL]:
            fleet.publish_migration(sql)
        fleet.sync_device("laptop")
        call_application("execute", "old", "INSERT INTO job VALUES (2, 7)")  # The laptop is now offline.
        call_application("close", "old")
        reply = call_application("connect", "new", f"?schemaVersion={fleet.schema_version}")
        if "late edits" not in reply:
            raise SetupError(f"expected the new application to await a correction, got {reply}")
        check_equal(call_application("connect", "old", "?schemaVersion=1"), "ok", "opening the previous application")


run_scenario(open_previous_application)
