#!/usr/bin/env python3
"""A migration's computed rows do not show a part of a transaction that the site has yet to pull (P6).

Trigger: Ben saves a photo, and then moves 40 from one account to another and inserts the transfer. A file copies the
balances to a table of their own. Ana's slow link fails as soon as she has migrated. In the control it stays up.
"""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.depot_links import Proxy, RateLimit
from support.migrations import VERSION_QUERY, wait_for_corrections
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until

SCHEMA_SQL = """
CREATE TABLE photo(id INTEGER PRIMARY KEY, data BLOB);
CREATE TABLE account(id INTEGER PRIMARY KEY, name TEXT, amount INTEGER);
CREATE TABLE transfer(id INTEGER PRIMARY KEY, amount INTEGER);
INSERT INTO account VALUES (1, 'van', 100), (2, 'store', 0);
"""
TRANSFER_SQL = """
BEGIN;
UPDATE account SET amount = amount + iif(id = 1, -40, 40);
INSERT INTO transfer VALUES (1, 40);
COMMIT;
"""
MIGRATION_SQL = """
CREATE TABLE balance(account_id INTEGER PRIMARY KEY REFERENCES account, amount INTEGER);
INSERT INTO balance SELECT id, amount FROM account;
ALTER TABLE account DROP amount;
"""
TOTAL_QUERY = "SELECT amount, (SELECT coalesce(sum(amount), 0) FROM transfer) FROM balance WHERE account_id = 2"


def interrupt_pull_after_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ben", "INSERT INTO photo VALUES (1, randomblob(1000000))")
    fleet.sync_device("ben")
    fleet.execute_sql("ben", TRANSFER_SQL)
    fleet.sync_device("ben")
    wait_for_corrections(fleet, "ben")
    fleet.publish_migration(MIGRATION_SQL)
    proxy = Proxy(fleet.addresses[HEADQUARTERS], download=RateLimit(100_000))
    sync = threading.Thread(
        target=lambda: fleet.run_command("sync", "ana", "--depot", proxy.address, expected_code=None)
    )
    sync.start()
    wait_until(lambda: fleet.query_rows("ana", VERSION_QUERY) == [(2,)], "ana migrates")
    if not is_control:
        proxy.is_accepting = False
        proxy.close_connections()
    sync.join()
    [(balance, transferred_amount)] = fleet.query_rows("ana", TOTAL_QUERY)
    check_equal(balance, transferred_amount, "balance of the store, against the sum of the transfers")


run_scenario(interrupt_pull_after_migration)
