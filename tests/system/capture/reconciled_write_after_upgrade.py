#!/usr/bin/env python3
"""Writes whose AFTER triggers were skipped keep their times, although 0.3.0 has reconciled them into one edit.

The control makes those writes without skipping a trigger.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario, wait_until

SKIP_SQL = "CREATE TEMP TRIGGER skip AFTER UPDATE ON job BEGIN SELECT RAISE(IGNORE); END;"


def upgrade_reconciled_outbox(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.3.0")
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, state, note); INSERT INTO job(id) VALUES (1), (2)"
    )
    fleet.add_devices("a")
    skip_sql = "" if is_control else SKIP_SQL
    fleet.execute_sql("a", skip_sql + "UPDATE job SET state = 'a' WHERE id = 1")
    fleet.execute_sql("hq", "UPDATE job SET state = 'hq', note = 'hq' WHERE id = 1")
    fleet.execute_sql("a", skip_sql + "UPDATE job SET note = 'a' WHERE id = 1")
    fleet.execute_sql("a", "DELETE FROM job WHERE id = 2")
    # A new local trigger makes `repair` reconcile the outbox and install capture again.
    fleet.execute_sql("a", "CREATE TRIGGER local_empty AFTER INSERT ON job BEGIN SELECT 1; END")
    fleet.kill_server("hq")
    fleet.run_command("repair", "a", expected_code=None)
    marker_sql = "SELECT v0 FROM _syncline_outbox WHERE operation = 16"
    check_equal(fleet.query_rows("a", marker_sql), [] if is_control else [(None,)], "repair markers of 0.3.0")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    wait_until(lambda: fleet.query_rows("hq", "SELECT 1 FROM _syncline_outbox WHERE operation") == [], "hq seals")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM job", [(1, "hq", "a")])


run_scenario(upgrade_reconciled_outbox)
