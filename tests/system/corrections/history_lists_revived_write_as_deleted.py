#!/usr/bin/env python3
"""`conflicts --site` omits a late write that every site shows, and `history` does not call it `deleted` (R6, P12).

Ana reopens a cancelled job offline. Trigger: version 2 deletes the cancelled jobs, so a correction restores hers.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
INSERT INTO job VALUES (1, 'cancelled'), (2, 'draft');
"""


def reopen_deleted_job(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.execute_sql("ana", "UPDATE job SET state = 'open' WHERE id = 1")
    fleet.publish_migration(f"DELETE FROM job WHERE state = '{'draft' if is_control else 'cancelled'}';")
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    for site in HEADQUARTERS, "ana":
        check_equal(fleet.query_rows(site, "SELECT state FROM job WHERE id = 1"), [("open",)], f"job 1 on {site}")
    lost_writes = json.loads(fleet.run_command("conflicts", HEADQUARTERS, "--site", "ana", "--json").stdout)
    writes = json.loads(fleet.run_command("history", HEADQUARTERS, "job", 1, "--json").stdout)["writes"]
    check_equal(
        (lost_writes["conflict_count"], [write["outcome"] for write in writes if write["site"] == "ana"]),
        (0, ["current"]),
        "number of Ana's lost writes, and the outcome of her write",
    )


run_scenario(reopen_deleted_job)
