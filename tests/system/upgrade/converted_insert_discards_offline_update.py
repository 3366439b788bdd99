#!/usr/bin/env python3
"""B1, MERGE-1: an offline UPDATE of a row that no application deletes survives the repair of that row's key.

Trigger: 0.2.0 sent an untyped text key as a number, and another laptop updates that row before the upgraded author syncs.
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
    fleet.sync_device("b")
    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.execute_sql("b", "UPDATE part SET quantity = 50")
    for site in "aaabab":
        print(site, "sync exit code", fleet.run_command("sync", site, expected_code=None).returncode)
    print("conflicts of b:", fleet.query_rows("b", "SELECT * FROM syncline_conflicts"))
    fleet.check_all_devices("SELECT max(quantity) FROM part", [(50,)])


run_scenario(upgrade_converted_insert)
