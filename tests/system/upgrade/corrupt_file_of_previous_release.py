#!/usr/bin/env python3
"""UPGRADE-1, OPS-7: a 0.1.0 laptop has a corrupt page in an unrelated table. The upgrade must keep its readable
unsent edit."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, LAUNCHER, get_previous_launcher, run_scenario
from support.recovery import JOB_SQL, corrupt_table, stop_server, try_sync_all

ARCHIVE_SQL = "CREATE TABLE archive(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO archive VALUES (1, 'old');"


def upgrade_corrupt_file(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher()
    fleet.start_headquarters(JOB_SQL + ARCHIVE_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "UPDATE job SET price = 11 WHERE id = 1")
    stop_server(fleet, HEADQUARTERS)
    fleet.launcher = LAUNCHER
    fleet.start_server(HEADQUARTERS)
    if is_control:
        fleet.run_command("status", "a")  # Converts the file before it is damaged.
    corrupt_table(fleet, "a", "archive")
    try_sync_all(fleet)
    try_sync_all(fleet)
    fleet.check_all_devices("SELECT price, note FROM job, archive WHERE job.id = 1", [(11, "old")])


run_scenario(upgrade_corrupt_file)
