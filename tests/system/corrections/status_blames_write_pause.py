#!/usr/bin/env python3
"""A9: during a write pause, `status` must not say that sync waits for an open transaction of the syncing process.

Headquarters is stopped, so that the depot's pause lasts; a second depot keeps it from being isolated.
Trigger: `status` runs during the pause. In the control it runs after the migration.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.write_pauses import BACKFILL_SQL, SCHEMA_SQL, keep_saving, publish_until_pause


def read_status_during_pause(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_depot("south")
    with keep_saving(fleet, "north"):
        if is_control:
            fleet.publish_migration(BACKFILL_SQL)
        else:
            publish_until_pause(fleet, "north")
            os.killpg(fleet.servers["hq"].pid, signal.SIGSTOP)
            problem = fleet.get_status("north").get("sync_problem")
            os.killpg(fleet.servers["hq"].pid, signal.SIGCONT)
    if is_control:
        wait_until(lambda: fleet.query_rows("north", VERSION_QUERY) == [(2,)], "the depot migrates")
        problem = fleet.get_status("north").get("sync_problem")
    check_true(
        "end its open transaction" not in str(problem),
        f"serve has process_id={fleet.servers['north'].pid}, and status reports: {problem}",
    )


run_scenario(read_status_during_pause)
