#!/usr/bin/env python3
"""P6: a transaction updates a row whose INSERT a third site has not applied. That site must show all of it or none."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def transfer_to_new_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE account(id INTEGER PRIMARY KEY, balance INTEGER); INSERT INTO account VALUES (1, 100);"
    )
    fleet.add_devices("inserter", "updater", "reader")
    if not is_control:
        fleet.run_command("pin", "reader", 1)  # The trigger: the reader holds the INSERT, which needs version 2.
    fleet.publish_migration("ALTER TABLE account ADD owner TEXT;")
    fleet.sync_device("inserter")
    fleet.execute_sql("inserter", "INSERT INTO account VALUES (2, 0, 'north')")
    fleet.sync_all()
    fleet.execute_sql(
        "updater",
        "BEGIN IMMEDIATE; UPDATE account SET balance = 60 WHERE id = 1;"
        "UPDATE account SET balance = 40 WHERE id = 2; COMMIT;",
    )
    fleet.sync_all()
    check_equal(fleet.query_rows("reader", "SELECT sum(balance) FROM account"), [(100,)], "reader's total balance")


run_scenario(transfer_to_new_row)
