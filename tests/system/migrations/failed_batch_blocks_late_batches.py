#!/usr/bin/env python3
"""P7, QUARANTINE-4: a batch held as apply_error does not block another author's late edits of other rows."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, stop_server, try_sync
from fleet import Fleet, check_equal, get_skewed_environment, run_scenario


def merge_late_batches(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + "CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT);")
    fleet.add_devices("reader", "b", "c")
    fleet.execute_sql("reader", "CREATE INDEX local_note ON note(zeroblob(2e9 + id)) WHERE body IS NULL")
    fleet.run_command("sql", "b", "UPDATE job SET state = 'b' WHERE id = 1")
    fleet.run_command("sql", "c", "UPDATE job SET state = 'c' WHERE id = 2")

    stop_server(fleet, "hq")
    fleet.environment = get_skewed_environment("+21d")
    fleet.start_server("hq")
    fleet.run_command("sql", "reader", "INSERT INTO job VALUES (3, 'new', 30)")
    fleet.sync_device("reader")
    body_sql = "'text'" if is_control else "NULL"  # The trigger: the reader's local index fails on NULL.
    fleet.run_command("sql", "hq", f"UPDATE job SET state = 'hq' WHERE id = 1; INSERT INTO note VALUES (1, {body_sql})")
    for site in "b", "c", "reader":
        try_sync(fleet, site)
    fleet.run_command("sql", "c", "INSERT INTO job VALUES (4, 'c', 40)")
    for site in "c", "reader":
        try_sync(fleet, site)
    check_equal(
        fleet.query_rows("reader", "SELECT id FROM job WHERE state = 'c'"),
        [(2,), (4,)],
        f"c's edits at the reader, which holds {fleet.query_rows('reader', 'SELECT reason, edit_count FROM syncline_quarantine')}",
    )


run_scenario(merge_late_batches)
