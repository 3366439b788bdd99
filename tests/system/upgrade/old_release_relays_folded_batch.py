#!/usr/bin/env python3
"""UPGRADE-4: sites on 0.3.0 accept, forward, merge and search a batch that lists its folded edits.

Trigger: an upgraded laptop overwrites its unsent edits, in a small and in a large batch. In the control it does not.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import JOB_SCHEMA_SQL, stop_server
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario, wait_until

COUNT_SQL = "SELECT count(*) FROM job WHERE note = 'final'"


def relay_folded_batches(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = old_launcher = get_previous_launcher("0.3.0")
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("old", "upgraded")
    stop_server(fleet, "north")
    fleet.launcher = LAUNCHER
    fleet.start_server("north")
    expected_count = 0
    for row_count in (1, 70_000):
        expected_count += row_count
        fleet.launcher = LAUNCHER
        fleet.execute_sql(
            "upgraded",
            f"""BEGIN IMMEDIATE;
            WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})
            INSERT INTO job SELECT {expected_count} + 2 + n, '{'final' if is_control else 'draft'}' FROM series;
            UPDATE job SET note = 'final' WHERE note = 'draft'; COMMIT;""",
        )
        fleet.sync_device("upgraded", "north")
        fleet.launcher = old_launcher
        wait_until(lambda: fleet.query_rows("hq", COUNT_SQL) == [(expected_count,)], "hq merges the batch")
        fleet.sync_device("old")
        check_equal(fleet.query_rows("old", COUNT_SQL), [(expected_count,)], "row count of old")
    fleet.run_command("conflicts", "hq", "--site", "upgraded")


run_scenario(relay_folded_batches)
