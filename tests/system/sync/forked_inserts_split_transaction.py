#!/usr/bin/env python3
"""P6: a site that holds a row's INSERT shows all or none of another laptop's transaction that updates the row.

Trigger: the inserter is restored from an earlier backup and inserts a second row before its first sync. Another laptop
updates both rows in one transaction, and the pinned reader receives it in one round with the second INSERT.
In the control the reader receives the second INSERT in an earlier round.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario


def transfer_between_forked_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE account(id INTEGER PRIMARY KEY, balance INTEGER);")
    fleet.add_devices("inserter", "updater", "reader")
    backup_file = fleet.root / "inserter.backup"
    fleet.run_command("pin", "reader", 1)
    fleet.run_command("backup", "inserter", backup_file)
    fleet.publish_migration("ALTER TABLE account ADD region TEXT;")
    fleet.sync_device("inserter")
    fleet.execute_sql("inserter", "INSERT INTO account VALUES (1, 0, 'north')")
    fleet.sync_all()

    shutil.rmtree(fleet.root / "inserter")
    fleet.run_command("restore", "inserter", backup_file)
    fleet.execute_sql("inserter", "INSERT INTO account VALUES (2, 100)")
    for site in ["inserter", "updater"] + ["reader"] * is_control:
        fleet.sync_device(site)

    fleet.execute_sql("updater", "UPDATE account SET balance = balance + iif(id = 2, -40, 40)")
    fleet.sync_device("updater")
    fleet.sync_all()
    fleet.check_all_devices("SELECT sum(balance) FROM account", [(100,)])


run_scenario(transfer_between_forked_rows)
