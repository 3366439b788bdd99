#!/usr/bin/env python3
"""P6, QUARANTINE-1: a pinned site holds a whole transaction that updates a row which a later migration inserts.

Trigger: the updater has collected the clock of that row, so its update names no INSERT. The pinned site has received
the migration, so the INSERT is not in transit.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks, collect_row_clocks

ACCOUNT_SCHEMA_SQL = "CREATE TABLE account(id INTEGER PRIMARY KEY, balance INT); INSERT INTO account VALUES (1, 100);"
TRANSFER_SQL = """BEGIN;
UPDATE account SET balance = balance - 10 WHERE id = 1;
UPDATE account SET balance = balance + 10 WHERE id = 2;
COMMIT;"""


def update_migration_row(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + ACCOUNT_SCHEMA_SQL)
    fleet.add_devices("updater", "reader")
    fleet.run_command("pin", "reader", 1)
    fleet.publish_migration("INSERT INTO account VALUES (2, 0);")
    fleet.sync_all()
    if not is_control:
        clocks.advance_time(12 * DAY_S)
        collect_row_clocks(clocks, "updater")
        fleet.sync_device("updater")
    clocks.execute_sql("updater", TRANSFER_SQL)
    fleet.sync_all()
    check_equal(fleet.query_rows("reader", "SELECT sum(balance) FROM account"), [(100,)], "total on the pinned reader")
    fleet.run_command("unpin", "reader")
    fleet.sync_device("reader")
    fleet.check_all_devices("SELECT * FROM account", [(1, 90), (2, 10)])


run_scenario(update_migration_row)
