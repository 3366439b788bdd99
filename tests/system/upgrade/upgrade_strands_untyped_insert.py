#!/usr/bin/env python3
"""B1, UPGRADE-1: an INSERT whose untyped text key 0.2.0 sent as a number reaches every site under its text.

Trigger: under 0.2.0, the INSERT of a parent row resolves a deferred foreign key violation.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(number PRIMARY KEY, quantity INTEGER);
CREATE TABLE line(id INTEGER PRIMARY KEY, part_number INTEGER REFERENCES part(number));
CREATE INDEX line_part ON line(part_number);
"""
INSERT_SQL = """
BEGIN;
PRAGMA defer_foreign_keys = ON;
INSERT INTO line VALUES (1, 1002);
INSERT INTO part VALUES ('1002', 1);
COMMIT;
"""


def upgrade_converted_insert(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", f"PRAGMA foreign_keys = {not is_control}; {INSERT_SQL}")
    fleet.run_command("sync", "a", expected_code=None)
    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    for site in fleet.devices * 4:
        fleet.run_command("sync", site, expected_code=None)
    for site in fleet.devices:
        print(site, fleet.query_rows(site, "SELECT * FROM part"))
    fleet.check_all_devices("SELECT * FROM part", [("1002", 1)])


run_scenario(upgrade_converted_insert)
