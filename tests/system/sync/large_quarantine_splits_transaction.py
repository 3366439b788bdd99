#!/usr/bin/env python3
"""B3, B8, P6, M6: a pinned laptop holds a transaction whole while the INSERT of a row that it updates is held.

Ana inserts a job on version 2, which the pinned laptop holds. Ben closes that job and bills it in one transaction.
Trigger: the laptop already holds 1,100,000 other INSERTs. In the control it holds 1,000,000.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario
from support.clocks import HOUR_S, MachineClocks
from support.large_data import format_series

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
CREATE TABLE invoice(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job);
"""
MIGRATION_SQL = "ALTER TABLE job ADD priority INTEGER; CREATE TABLE reading(id INTEGER PRIMARY KEY);"
CONTENTS_SQL = "SELECT (SELECT group_concat(state) FROM job), (SELECT count(*) FROM invoice)"


def get_contents(fleet: Fleet) -> tuple[object, ...]:
    """Return the job's state and the invoice count at site=pinned."""
    groups = json.loads(fleet.run_command("quarantine", "pinned", "--json").stdout)["groups"]
    print("quarantine:", sorted({group["reason"] for group in groups}))
    return fleet.query_rows("pinned", CONTENTS_SQL)[0]


def hold_transaction(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    clocks.report_synchronized_time("hq")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben", "pinned")
    fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ana")
    clocks.execute_sql(
        "ana", f"{format_series(1_000_000 if is_control else 1_100_000)} INSERT INTO reading SELECT i FROM series"
    )
    fleet.sync_device("ana")
    clocks.execute_sql("ana", "INSERT INTO job VALUES (1, 'new', 5)")
    for site in ("ana", "ben"):
        fleet.sync_device(site)
    clocks.execute_sql(
        "ben", "BEGIN; UPDATE job SET state = 'done' WHERE id = 1; INSERT INTO invoice VALUES (1, 1); COMMIT"
    )
    for site in ("ben", "pinned"):
        fleet.sync_device(site)
    if get_contents(fleet) != (None, 0):
        raise SetupError("the first sync of site=pinned did not hold the transaction")
    clocks.advance_time(HOUR_S)
    for _ in range(3):
        fleet.sync_device("pinned")
    pinned_contents = get_contents(fleet)
    fleet.run_command("unpin", "pinned")
    fleet.sync_device("pinned")
    check_equal(get_contents(fleet), ("done", 1), "job state and invoice count after unpin")
    check_equal(
        pinned_contents, (None, 0), "job state and invoice count at site=pinned, one hour after the transaction"
    )


run_scenario(hold_transaction)
