#!/usr/bin/env python3
"""A restored laptop shows its own transactions in commit order (P6, X2).

Trigger: Ana syncs a payment after her backup. She records its receipt 32 days later without a sync, and is then
restored. In the control the backup follows the payment.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, MachineClocks
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

SCHEMA_SQL = "CREATE TABLE entry(id INTEGER PRIMARY KEY, kind TEXT);"


def restore_over_unsent_transaction(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    clocks.report_synchronized_time(HEADQUARTERS)
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    backup_file = fleet.root / "ana.backup"
    fleet.run_command("backup", "ana", backup_file)
    clocks.execute_sql("ana", "INSERT INTO entry VALUES (1, 'payment')")
    fleet.sync_device("ana")
    clocks.advance_time(32 * DAY_S)
    for _ in range(2):
        clocks.execute_sql("ana", "INSERT INTO entry(kind) VALUES (NULL)")
        fleet.sync_device("ana")
    if is_control:
        fleet.run_command("backup", "ana", backup_file)
    clocks.execute_sql("ana", "INSERT INTO entry VALUES (2, 'receipt')")
    fleet.run_command("restore", "ana", backup_file)
    kinds = [kind for (kind,) in fleet.query_rows("ana", "SELECT kind FROM entry WHERE kind NOTNULL ORDER BY id")]
    check_true(kinds == ["payment", "receipt"][: len(kinds)], f"kinds={kinds} is no prefix of the commit order")


run_scenario(restore_over_unsent_transaction)
