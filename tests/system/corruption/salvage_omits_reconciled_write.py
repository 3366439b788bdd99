#!/usr/bin/env python3
"""P1, OPS-7: replacing a corrupt data.db keeps a readable unsent write that only the reconciler records."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import corrupt_table, try_sync
from fleet import Fleet, run_scenario


def salvage_unreconciled_outbox(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        """
        CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT NOT NULL ON CONFLICT REPLACE DEFAULT 'open');
        INSERT INTO job VALUES (1, 'done');
        CREATE TABLE tag(name TEXT PRIMARY KEY, note TEXT); INSERT INTO tag VALUES ('old', 'x')"""
    )
    fleet.add_devices("a", "b")
    fleet.sync_all()
    fleet.execute_sql(
        "a",
        """UPDATE job SET state = NULL WHERE id = 1; INSERT INTO job VALUES (2, NULL);
                              REPLACE INTO tag(rowid, name, note) VALUES ((SELECT rowid FROM tag), 'new', 'y')""",
    )
    rows_sql = "SELECT id, state FROM job UNION ALL SELECT name, note FROM tag ORDER BY 1"
    expected_rows = fleet.query_rows("a", rows_sql)
    if not is_control:
        corrupt_table(fleet, "a", "_syncline_vector")  # The trigger.
    for site in "a", "b":
        try_sync(fleet, site)
    fleet.check_all_devices(rows_sql, expected_rows)


run_scenario(salvage_unreconciled_outbox)
