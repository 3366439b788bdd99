#!/usr/bin/env python3
"""L3, P12, U1: a file whose plan promises corrections is corrected, or `migrate` refuses it.

Release 0.4.0 has corrected a late edit into a row of an unknown partition. After the upgrade, headquarters publishes a
file that updates that table. Trigger: the late value names no partition. In the control it names one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import stop_server
from support.migrations import wait_for_corrections, write_migration
from support.partitions import start_regional_fleet
from fleet import HEADQUARTERS, LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

CREATE_SQL = "CREATE TABLE request(id TEXT PRIMARY KEY, destination TEXT, item TEXT);"
PREVIOUS_SQL = """
CREATE TABLE shipment(region TEXT NOT NULL, id TEXT NOT NULL, item TEXT, PRIMARY KEY(region, id));
INSERT INTO shipment SELECT destination, id, item FROM request;
DROP TABLE request;
"""
LATER_SQL = """
ALTER TABLE shipment ADD part_id INTEGER;
UPDATE shipment SET part_id = (SELECT id FROM part WHERE name = item);
ALTER TABLE shipment DROP item;
"""


def publish_after_upgrade(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    start_regional_fleet(fleet, van="northland")
    fleet.publish_migration(CREATE_SQL)
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    destination = "northland" if is_control else "Northland"
    fleet.execute_sql("van", f"INSERT INTO request VALUES ('r1', '{destination}', 'pump')")
    fleet.publish_migration(PREVIOUS_SQL)
    fleet.sync_device("van")
    wait_for_corrections(fleet, "van")

    stop_server(fleet, HEADQUARTERS)
    fleet.launcher = LAUNCHER
    fleet.start_server(HEADQUARTERS)
    fleet.execute_sql("van", "INSERT INTO shipment VALUES ('northland', 'r2', 'valve')")
    write_migration(fleet, LATER_SQL)
    result = fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
    if result.returncode == 1 and "Northland" in result.stderr:
        return
    result.check_returncode()
    fleet.sync_device("van")
    wait_for_corrections(fleet, "van")

    warnings = fleet.get_status(HEADQUARTERS)["warnings"]
    rows = fleet.query_rows(HEADQUARTERS, "SELECT part_id FROM shipment WHERE id = 'r2'")
    check_equal(rows, [(1,)], f"the late row's part_id at headquarters, {warnings=}")


run_scenario(publish_after_upgrade)
