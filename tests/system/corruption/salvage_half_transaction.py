#!/usr/bin/env python3
"""P6: one value of an unsent transaction has a damaged overflow page. Other sites must show all of it or none."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import corrupt_page, try_sync
from fleet import Fleet, check_true, run_scenario


def salvage_damaged_outbox(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        """
        CREATE TABLE account(id INTEGER PRIMARY KEY, balance INTEGER); INSERT INTO account VALUES (1, 100), (2, 100);
        CREATE TABLE transfer(id INTEGER PRIMARY KEY, amount INTEGER);
        CREATE TABLE receipt(id INTEGER PRIMARY KEY, image BLOB)"""
    )
    fleet.add_devices("a", "b")
    fleet.sync_all()
    fleet.run_command(
        "sql",
        "a",
        """BEGIN;
        UPDATE account SET balance = balance - 40 WHERE id = 1;
        INSERT INTO transfer VALUES (1, 40);
        INSERT INTO receipt VALUES (1, randomblob(50000));
        UPDATE account SET balance = balance + 40 WHERE id = 2;
        COMMIT""",
    )
    if not is_control:  # The trigger.
        corrupt_page(
            fleet,
            "a",
            "SELECT pageno FROM dbstat WHERE name = '_syncline_outbox' AND pagetype = 'overflow' "
            "ORDER BY path LIMIT 1 OFFSET 3",
        )
    for site in "a", "a", "b":
        try_sync(fleet, site)
    balances = fleet.query_rows("b", "SELECT balance FROM account ORDER BY id")
    check_true(balances in ([(100,), (100,)], [(60,), (140,)]), f"b shows half of the transfer: balances={balances}")


run_scenario(salvage_damaged_outbox)
