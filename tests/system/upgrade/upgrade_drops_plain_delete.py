#!/usr/bin/env python3
"""B1, B2, UPGRADE-1: the upgrade keeps 0.2.0's unsent DELETE of the key '1002'.

The trigger is an unrelated key with a leading zero, '007'. The control has '700' instead.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE part(number TEXT PRIMARY KEY, quantity INTEGER);
CREATE TABLE line(id INTEGER PRIMARY KEY, part_number INTEGER REFERENCES part(number));
CREATE INDEX line_part ON line(part_number);
INSERT INTO part VALUES ('1001', 1), ('1002', 2), ('{other_key}', 3);
"""


def upgrade_rejected_delete(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(SCHEMA_SQL.format(other_key="700" if is_control else "007"))
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "PRAGMA foreign_keys = ON; DELETE FROM part WHERE number = '1002'")
    fleet.run_command("sync", "a", expected_code=1)
    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    for site in fleet.devices * 3:
        result = fleet.run_command("sync", site, expected_code=None)
        print(site, "exit", result.returncode, fleet.query_rows(site, "SELECT number FROM part"), result.stderr)
    fleet.check_all_devices("SELECT * FROM part WHERE number = '1002'", [])


run_scenario(upgrade_rejected_delete)
