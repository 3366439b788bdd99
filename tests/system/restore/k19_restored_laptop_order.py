#!/usr/bin/env python3
"""P6: a restored laptop regains its transaction 1 and then commits 2. No site may show 2 without 1."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario


def commit_after_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');"
        "CREATE TABLE ledger(sequence INTEGER PRIMARY KEY);"
    )
    fleet.add_devices("author", "reader")
    fleet.run_command("pin", "reader", 1)  # Delays transaction 1 at the reader for as long as the test needs.
    fleet.publish_migration("ALTER TABLE job ADD priority INTEGER;")
    fleet.sync_device("author")
    fleet.run_command("backup", "author", fleet.root / "author.backup")
    fleet.execute_sql("author", "BEGIN IMMEDIATE; UPDATE job SET priority = 1; INSERT INTO ledger VALUES (1); COMMIT;")
    fleet.sync_device("author")
    if not is_control:
        fleet.run_command("restore", "author", fleet.root / "author.backup")  # The trigger.
    fleet.sync_device("author")
    check_equal(fleet.query_rows("author", "SELECT * FROM ledger"), [(1,)], "author's ledger before transaction 2")
    fleet.execute_sql("author", "INSERT INTO ledger VALUES (2)")
    fleet.sync_all()
    sequences = [sequence for sequence, in fleet.query_rows("reader", "SELECT * FROM ledger")]
    check_true(
        sequences in ([], [1], [1, 2]), f"reader shows transactions {sequences}, which is not a prefix of [1, 2]"
    )


run_scenario(commit_after_restore)
