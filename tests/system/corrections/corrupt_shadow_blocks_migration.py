#!/usr/bin/env python3
"""P7, P12, L6: if a shadow replica is corrupt, headquarters lists the late edits, and their author migrates.

Trigger: the root page of a table in the shadow replica is damaged. In the control the file is missing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.depot_links import poll_until
from support.migrations import VERSION_QUERY, corrupt_shadow_table, get_shadow_file
from support.sync_processes import JOB_SQL, stop_server, try_sync

MIGRATION_SQL = """
CREATE TABLE total(id INTEGER PRIMARY KEY, price INTEGER);
INSERT INTO total SELECT 1, sum(price) FROM job;
"""


def push_late_edit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    fleet.publish_migration(MIGRATION_SQL)
    stop_server(fleet, "hq")  # Its first run replaces the file.
    if is_control:
        get_shadow_file(fleet, 2).unlink()
    else:
        corrupt_shadow_table(fleet, 2, "job")
    fleet.start_server("hq")
    fleet.execute_sql("laptop", "UPDATE job SET price = 110 WHERE id = 1")
    for _ in range(3):  # Each round waits for the correction.
        try_sync(fleet, "laptop")
        if fleet.query_rows("laptop", VERSION_QUERY) == [(2,)]:
            break
    # Headquarters ends the laptop's wait in one transaction, and lists the queued edit in the next.
    poll_until(lambda: fleet.get_status("hq")["dropped_value_count"] > 0, 60)
    status = fleet.get_status("hq")
    check_equal(
        (fleet.query_rows("laptop", VERSION_QUERY)[0][0], status["dropped_value_count"]),
        (2, 1),
        f"the laptop's schema version and hq's dropped_value_count (sync_problem: {status['sync_problem']})",
    )


run_scenario(push_late_edit)
