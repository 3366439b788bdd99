#!/usr/bin/env python3
"""U1, P3, P7: a depot and its laptop that `raise-level --past` has skipped migrate after their upgrade.

Headquarters publishes a corrected file at level 5, and corrects and confirms a late edit of the laptop.
Trigger: both sites receive that confirmation while they run 0.4.0. In the control they are upgraded before the edit.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_true, get_previous_launcher, run_scenario, wait_until
from support.depot_links import poll_until
from support.migrations import VERSION_QUERY
from support.sync_processes import stop_server, try_sync

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
INSERT INTO job VALUES (1, 'new'), (2, 'done');
"""
MIGRATION_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""


def upgrade_server(fleet: Fleet, site: str) -> None:
    stop_server(fleet, site)
    fleet.launcher = LAUNCHER
    fleet.start_server(site)


def upgrade_after_confirmation(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_depot("south")
    fleet.add_devices("laptop")
    upgrade_server(fleet, "hq")
    upgrade_server(fleet, "north")
    wait_until(
        lambda: fleet.run_command("raise-level", "hq", "--past", "south,laptop", expected_code=None).returncode == 0,
        "raise-level succeeds",
    )
    fleet.publish_migration(MIGRATION_SQL)
    if is_control:
        upgrade_server(fleet, "south")
    else:
        fleet.launcher = get_previous_launcher("0.4.0")
    fleet.execute_sql("laptop", "UPDATE job SET state = 'late' WHERE id = 1")

    def has_correction() -> bool:
        fleet.run_command("sync", "laptop", "--depot", fleet.addresses["south"], expected_code=None)
        return fleet.query_rows("north", "SELECT count(*) FROM state") == [(3,)]

    wait_until(has_correction, "north has the correction", 120)
    for _ in range(2):
        has_correction()  # The laptop pulls the confirmation.
    upgrade_server(fleet, "south")

    def get_versions() -> dict[str, object]:
        try_sync(fleet, "laptop")
        return {site: fleet.query_rows(site, VERSION_QUERY)[0][0] for site in ("south", "laptop")}

    is_migrated = poll_until(lambda: get_versions() == {"south": 2, "laptop": 2}, 90)
    check_true(is_migrated, f"after 90 s: {get_versions()}; south: {fleet.get_status('south')['migration_wait']}")


run_scenario(upgrade_after_confirmation)
