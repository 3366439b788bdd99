#!/usr/bin/env python3
"""P9, QUARANTINE-3: a late value that a migration discards with its column must be listed.

Trigger: V2 converts a column with date() and drops it. An offline laptop has written a date in another format, for
which date() returns NULL. The value is in no table, quarantine or archive, although the archive keeps such a value if
it arrives before `migrate`. `--case` uses a CASE without ELSE. In the control the expression raises an error instead.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import list_dropped_values
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario

LATE_VALUE = "31.12.2026"


def convert_late_value_to_null(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, due TEXT); INSERT INTO job VALUES (1, '2026-01-02');"
    )
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", f"UPDATE job SET due = '{LATE_VALUE}'")
    expression = "CASE due WHEN '2026-01-02' THEN 'January' END" if "--case" in sys.argv else "date(due)"
    if is_control:
        expression = "coalesce(date(due), json(due))"
    fleet.publish_migration(
        f"ALTER TABLE job ADD due_date TEXT; UPDATE job SET due_date = {expression}; ALTER TABLE job DROP due;"
    )
    fleet.sync_all()
    fleet.check_all_devices("SELECT due_date FROM job", [(None,)])
    history = fleet.run_command("history", HEADQUARTERS, "job", 1, "--json").stdout
    for site in HEADQUARTERS, "laptop":
        check_true(
            LATE_VALUE in str(list_dropped_values(fleet, site)),
            f"site={site} does not list due={LATE_VALUE}; history={history}",
        )


run_scenario(convert_late_value_to_null)
