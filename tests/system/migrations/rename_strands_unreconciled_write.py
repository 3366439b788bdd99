#!/usr/bin/env python3
"""B1, OPS-11: a committed row that needs reconciliation replicates after a rename and its repair.

INSERT OR FAIL keeps the row but skips capture's AFTER trigger. The control renames nothing.
With --add the old column name is added again; with --case only its case changes.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, run_scenario
from support.recovery import JOB_SQL, try_sync_all

LOCAL_SQL = """
CREATE TABLE local_seen(id INTEGER PRIMARY KEY);
INSERT INTO local_seen VALUES (3);
CREATE TRIGGER local_record AFTER INSERT ON job BEGIN INSERT INTO local_seen VALUES (new.id); END;
"""


def rename_after_failed_insert(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", LOCAL_SQL)
    with contextlib.suppress(sqlite3.IntegrityError):
        fleet.execute_sql("a", "INSERT OR FAIL INTO job VALUES (3, NULL, 30)")
    if fleet.query_rows("a", "SELECT price FROM job WHERE id = 3") != [(30,)]:
        raise SetupError("INSERT OR FAIL did not commit id=3")
    if not is_control:  # The trigger.
        fleet.execute_sql("a", "ALTER TABLE job RENAME state TO " + ("STATE" if "--case" in sys.argv else "status"))
        if "--add" in sys.argv:
            fleet.execute_sql("a", "ALTER TABLE job ADD state TEXT")
    fleet.run_command("sync", "a", expected_code=None)
    fleet.run_command("repair", "a")
    try_sync_all(fleet)
    print(fleet.run_command("compare", "a", expected_code=None).stdout)
    try_sync_all(fleet)
    fleet.check_all_devices("SELECT price FROM job WHERE id = 3", [(30,)])


run_scenario(rename_after_failed_insert)
