#!/usr/bin/env python3
"""OPS-7: a laptop that was enrolled after a migration gets no snapshot from before it, and no pin rises unasked."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL
from support.sync_processes import try_sync


def replace_lost_databases(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("early")
    fleet.publish_migration("ALTER TABLE job DROP note;")
    fleet.add_devices("late")
    for site in fleet.devices:
        for file in (fleet.root / site).glob("data.db*"):
            file.unlink()
        (fleet.root / site / "pin").write_text("1\n")
    fleet.sync_device("early", "north")
    check_equal(fleet.query_rows("early", NOTE_SQL), [("new",)], "note at site=early")
    if not is_control:
        result = try_sync(fleet, "late", "north")
        check_true(result.returncode == 1 and f"delete {fleet.root / 'late/pin'}" in result.stderr, f"sync: {result}")
        check_true(not (fleet.root / "late/data.db").exists(), "site=late has a data.db")
    (fleet.root / "late/pin").unlink()
    fleet.sync_device("late", "north")
    check_equal(fleet.query_rows("late", "SELECT * FROM job"), [(1,), (2,)], "rows at site=late")


run_scenario(replace_lost_databases)
