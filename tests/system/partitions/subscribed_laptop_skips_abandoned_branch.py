#!/usr/bin/env python3
"""P6, P10: a subscribed laptop shows the transactions of a restored author in commit order.

Only the depot north has the first edit, which the restore abandons. The author regains it, writes another partition, and
sends its last edit to headquarters while north is down. Trigger: it seals 70 batches in between. The control seals 3.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario, wait_until
from support.partitions import start_regional_fleet
from support.row_history import create_backup, restore_backup
from support.sync_processes import start_command, stop_server, try_sync

STATES_SQL = "SELECT state FROM job WHERE id > 1 ORDER BY id"


def send_edit(fleet: Fleet, sql: str) -> None:
    """Commit `sql` at the author, and wait until its running sync has sent it in a batch of its own."""
    fleet.execute_sql("author", sql)
    pending_sql = "SELECT pending_edit_count FROM syncline_status"
    wait_until(lambda: fleet.query_rows("author", pending_sql) == [(0,)], f"the author sends {sql=}")


def connect_author(fleet: Fleet, depot: str) -> None:
    """Make `depot` the only running one, and let the author watch it."""
    for name in list(fleet.servers):
        stop_server(fleet, name)
    for log_file in (fleet.root / "author").glob("log.db*"):
        log_file.unlink()  # The author would relay the entries of the other depot.
    fleet.start_server(depot)
    start_command(fleet, "watch", "sync", "author", "--watch", "--depot", fleet.addresses[depot])


def write_after_fork(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    fleet.add_depot("north")
    fleet.add_devices("author")
    fleet.sync_device("author", "north")
    create_backup(fleet, "author")
    connect_author(fleet, "north")
    send_edit(fleet, "INSERT INTO job VALUES ('northland', 2, 'first')")
    stop_server(fleet, "watch")
    restore_backup(fleet, "author")
    fleet.execute_sql("author", "UPDATE job SET state = 'restored' WHERE region = 'northland'")
    fleet.run_command("sync", "author", "--depot", fleet.addresses["north"], expected_code=None)
    connect_author(fleet, "north")
    wait_until(lambda: fleet.query_rows("author", STATES_SQL) == [("first",)], "the author regains its first edit")
    for index in range(3 if is_control else 70):
        send_edit(fleet, f"UPDATE job SET state = 'step {index}' WHERE region = 'southland'")
    connect_author(fleet, HEADQUARTERS)
    send_edit(fleet, "INSERT INTO job VALUES ('northland', 3, 'last')")
    for _ in range(2):
        try_sync(fleet, "van")
    states = fleet.query_rows("van", STATES_SQL)
    check_true(states != [("last",)], "site=van shows the last edit without the first")


run_scenario(write_after_fork)
