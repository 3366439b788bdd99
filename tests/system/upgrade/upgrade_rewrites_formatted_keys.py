#!/usr/bin/env python3
"""UPGRADE-1, B1, SCHEMA-7: the upgrade keeps unsent edits of a table whose INTEGER key became 'J' || id.

The trigger is a depot that stops answering `sync --watch` of 0.2.0, so the edits are sealed but unconfirmed at the
upgrade. In the control, 0.2.0 delivers them before the upgrade.
"""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario, wait_until

SCHEMA = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new'), (2, 'new');"
KEY_CHANGE_SQL = """
CREATE TABLE new_job(id TEXT PRIMARY KEY, state TEXT);
INSERT INTO new_job SELECT 'J' || id, state FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""
EDIT_SQL = """
UPDATE job SET state = 'done' WHERE id = 'J1';
DELETE FROM job WHERE id = 'J2';
INSERT INTO job VALUES ('J3', 'open');
"""


def upgrade_with_sealed_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(SCHEMA)
    fleet.publish_migration(KEY_CHANGE_SQL)
    fleet.add_devices("a")
    fleet.servers["a"] = subprocess.Popen(
        [fleet.launcher, "sync", fleet.root / "a", "--watch"],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    fleet.servers["a"].stdout.readline()  # The result of the first round.
    fleet.servers["hq"].send_signal(signal.SIGSTOP)
    fleet.execute_sql("a", f"BEGIN IMMEDIATE; {EDIT_SQL} COMMIT;")
    wait_until(lambda: bool(fleet.query_rows("a", "SELECT 1 FROM _syncline_sealed")), "a seals its edits")
    fleet.kill_server("a")
    fleet.kill_server("hq")
    if is_control:
        fleet.start_server("hq")
        fleet.sync_device("a")
        fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    for _ in range(2):
        fleet.run_command("sync", "a", expected_code=None)
    for site in "hq", "a":
        rows = fleet.query_rows(site, "SELECT * FROM job ORDER BY id")
        check_equal(rows, [("J1", "done"), ("J3", "open")], f"{site}: jobs")


run_scenario(upgrade_with_sealed_edits)
