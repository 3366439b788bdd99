#!/usr/bin/env python3
"""UPGRADE-1, P7: laptops that 0.2.0 stopped with a converted key or a reserved value resume after the upgrade."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(number TEXT PRIMARY KEY, serial TEXT UNIQUE, quantity INTEGER);
CREATE TABLE line(id INTEGER PRIMARY KEY, part_number INTEGER REFERENCES part(number));
CREATE INDEX line_part ON line(part_number);
INSERT INTO part VALUES ('1001', 'S-1', 1), ('1002', 'S-2', 1);
"""
TRIGGER_SQL = "CREATE TRIGGER local_check AFTER UPDATE ON part WHEN NEW.quantity > 9 BEGIN SELECT RAISE(FAIL, 'x'); END"


def upgrade_stopped_laptops(fleet: Fleet, is_control: bool) -> None:
    if not is_control:
        fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.run_command("sql", "b", TRIGGER_SQL)
    fleet.run_command("sql", "b", "INSERT INTO part VALUES ('1003', 'S-1', 1)", expected_code=1)
    fleet.run_command("sql", "b", "DROP TRIGGER local_check; DELETE FROM part WHERE number = '1003'")
    for sql in (
        "PRAGMA foreign_keys = ON; DELETE FROM part WHERE number = '1002'",
        "INSERT INTO line VALUES (1, 1001)",
    ):
        fleet.execute_sql("a", sql)
        fleet.run_command("sync", "a", expected_code=0 if is_control else 1)
        fleet.run_command("sync", "b", expected_code=None)

    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.execute_sql("a", "INSERT INTO line VALUES (2, 1001)")
    fleet.sync_all()
    fleet.check_all_devices("SELECT number FROM part", [("1001",)])
    fleet.check_all_devices("SELECT id FROM line ORDER BY id", [(1,), (2,)])
    fleet.check_all_devices("PRAGMA integrity_check", [("ok",)])
    for site in fleet.devices:
        check_equal(fleet.run_command("compare", site, expected_code=None).returncode, 0, f"compare {site}")
    fleet.check_all_devices("SELECT count(*) FROM syncline_differences", [(0,)])


run_scenario(upgrade_stopped_laptops)
