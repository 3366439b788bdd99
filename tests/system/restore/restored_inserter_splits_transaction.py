#!/usr/bin/env python3
"""P6: a site that holds a row's INSERT shows all or none of another laptop's transaction that updates the row.

Trigger: the inserter is restored from an earlier backup and saves an unrelated edit before its first sync.
In the control it syncs first.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def transfer_after_inserter_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE account(id INTEGER PRIMARY KEY, balance INTEGER); INSERT INTO account VALUES (1, 100);"
    )
    fleet.add_devices("inserter", "updater", "reader")
    fleet.run_command("backup", "inserter", fleet.root / "inserter.backup")
    fleet.run_command("pin", "reader", 1)
    fleet.publish_migration("ALTER TABLE account ADD owner TEXT;")
    fleet.sync_device("inserter")
    fleet.execute_sql("inserter", "INSERT INTO account VALUES (2, 0, 'north')")
    fleet.sync_all()

    shutil.rmtree(fleet.root / "inserter")
    fleet.run_command("restore", "inserter", fleet.root / "inserter.backup")
    if is_control:
        fleet.sync_device("inserter")
    fleet.execute_sql("inserter", "INSERT INTO account(id, balance) VALUES (3, 0)")
    fleet.sync_all()

    fleet.execute_sql("updater", "UPDATE account SET balance = balance + iif(id = 1, -40, 40) WHERE id IN (1, 2)")
    fleet.sync_all()
    reasons = fleet.query_rows("reader", "SELECT reason FROM syncline_quarantine")
    total = fleet.query_rows("reader", "SELECT sum(balance) FROM account")
    check_equal(total, [(100,)], f"reader's total balance (quarantine reasons={reasons})")


run_scenario(transfer_after_inserter_restore)
