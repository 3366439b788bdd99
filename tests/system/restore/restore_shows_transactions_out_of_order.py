#!/usr/bin/env python3
"""A restored laptop shows its own transactions in commit order (P6, X2).

Trigger: Ana syncs a payment after her backup. She records its receipt 32 days later without a sync, and is then
restored. Ben does the same, and has also lost log.db. In the control the backup follows the payment.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, MachineClocks
from fleet import HEADQUARTERS, Fleet, check_equal, check_true, run_scenario

SCHEMA_SQL = "CREATE TABLE entry(id INTEGER PRIMARY KEY, author TEXT, kind TEXT);"


def restore_over_unsent_transaction(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    clocks.report_synchronized_time(HEADQUARTERS)
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    for site in fleet.devices:
        fleet.run_command("backup", site, fleet.root / f"{site}.backup")
    for site in fleet.devices:
        clocks.execute_sql(site, f"INSERT INTO entry(author, kind) VALUES ('{site}', 'payment')")
        fleet.sync_device(site)
    clocks.advance_time(32 * DAY_S)
    for site in fleet.devices:
        for _ in range(2):
            clocks.execute_sql(site, "INSERT INTO entry(kind) VALUES (NULL)")
            fleet.sync_device(site)
        if is_control:
            fleet.run_command("backup", site, fleet.root / f"{site}.backup")
        clocks.execute_sql(site, f"INSERT INTO entry(author, kind) VALUES ('{site}', 'receipt')")
        if site == "ben":
            for log_file in (fleet.root / site).glob("log.db*"):
                log_file.unlink()
        fleet.run_command("restore", site, fleet.root / f"{site}.backup")
        kinds_sql = f"SELECT kind FROM entry WHERE author = '{site}' ORDER BY kind"
        kinds = [kind for (kind,) in fleet.query_rows(site, kinds_sql)]
        check_true(kinds == ["payment", "receipt"][: len(kinds)], f"{site}: {kinds=} is no prefix of the commit order")
        fleet.sync_device(site)
        check_equal(fleet.query_rows(site, kinds_sql), [("payment",), ("receipt",)], f"{site}: the kinds after a sync")
        check_equal(fleet.get_status(site)["pending_edit_count"], 0, f"{site}: pending_edit_count")


run_scenario(restore_over_unsent_transaction)
