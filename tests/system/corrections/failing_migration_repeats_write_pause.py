#!/usr/bin/env python3
"""S5: a site whose migration fails must not block its application's saves in one write pause after another.

A pause that ends without the migration delays the next by four times its duration, so pauses take at most a fifth of
the time. Trigger: the laptop already has the local table that the file creates.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.sync_processes import read_log, start_watch
from support.write_pauses import BACKFILL_SQL, PAUSE_MESSAGE, SCHEMA_SQL, keep_saving

LOCAL_SQL = "CREATE TABLE local_draft(body TEXT);"
MEASUREMENT_DURATION_S = 20
MAX_BLOCKED_FRACTION = 0.3


def save_after_failed_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    if not is_control:
        fleet.execute_sql("ana", LOCAL_SQL)
    start_watch(fleet, "ana")
    with keep_saving(fleet, "ana"):
        fleet.publish_migration(BACKFILL_SQL + LOCAL_SQL)
    wait_until(
        lambda: "failed on this site" in read_log(fleet, "watch") or fleet.query_rows("ana", VERSION_QUERY) == [(2,)],
        "the laptop attempts the migration",
    )

    with keep_saving(fleet, "ana") as durations_s:
        time.sleep(MEASUREMENT_DURATION_S)
    blocked_s = sum(duration_s for duration_s in durations_s if duration_s > 0.3)
    pause_count = read_log(fleet, "watch").count(PAUSE_MESSAGE)
    check_true(
        pause_count <= 1 or blocked_s <= MAX_BLOCKED_FRACTION * MEASUREMENT_DURATION_S,
        f"saves waited for {blocked_s:.1f} of {MEASUREMENT_DURATION_S} s, with {pause_count=}",
    )


run_scenario(save_after_failed_migration)
