#!/usr/bin/env python3
"""After `restore`, a laptop shows its own edits if the backup has every row that they update (B4, X2).

Trigger: after the backup, headquarters saves a job with INSERT OR REPLACE. The laptop updates that job, syncs and
inserts another job. It loses log.db, and is restored offline. In the control headquarters uses UPDATE.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');"


def restore_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("van")
    fleet.run_command("backup", "van", fleet.root / "van.backup")
    fleet.execute_sql(
        "hq", "UPDATE job SET state = 'assigned'" if is_control else "INSERT OR REPLACE INTO job VALUES (1, 'assigned')"
    )
    time.sleep(2)
    fleet.sync_device("van")
    fleet.execute_sql("van", "UPDATE job SET state = 'done'")
    fleet.sync_device("van")
    fleet.execute_sql("van", "INSERT INTO job VALUES (2, 'unsent')")
    fleet.kill_server("hq")
    for log_file in (fleet.root / "van").glob("log.db*"):
        log_file.unlink()
    print(fleet.run_command("restore", "van", fleet.root / "van.backup").stderr)
    print(fleet.run_command("quarantine", "van").stdout)
    rows = fleet.query_rows("van", "SELECT id, state FROM job ORDER BY id")
    check_equal(rows, [(1, "done"), (2, "unsent")], "the laptop's own edits")


run_scenario(restore_laptop)
