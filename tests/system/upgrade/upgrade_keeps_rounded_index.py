#!/usr/bin/env python3
"""CLIENT-1: after the upgrade, merges keep an index on round() from 0.2.0 valid for a SQLite 3.40 client.

The control uses whole hours. Python's sqlite3 module must use SQLite 3.40.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, get_previous_launcher, run_scenario

SCHEMA = """
CREATE TABLE line(id INTEGER PRIMARY KEY, hours REAL, rate REAL);
CREATE INDEX line_total ON line(round(hours * rate, 2));
CREATE TABLE visit(id INTEGER PRIMARY KEY, code TEXT, day TEXT);
CREATE UNIQUE INDEX visit_code ON visit(trim(code) COLLATE NOCASE) WHERE date(day) > '2026';
"""


def merge_rounded_row(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.2.0")
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a", "b")
    fleet.publish_migration("CREATE INDEX line_credit ON line(round(-hours * rate, 2));")  # Pending on the laptops.
    fleet.kill_server("hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.sync_all()
    hours = 2 if is_control else 1.5
    fleet.execute_sql("a", f"INSERT INTO line VALUES (1, {hours}, 88.13)")
    fleet.execute_sql(
        "a",
        """INSERT OR IGNORE INTO visit VALUES
        (1, 'x', '2026-05-01'), (2, ' X', '2026-05-02'), (3, 'y', '2026-05-03'), (4, 'x', '2025-05-04')""",
    )
    fleet.sync_all()
    fleet.add_devices("c")
    fleet.execute_sql("b", "DROP INDEX line_total")
    fleet.run_command("repair", "b")
    fleet.check_all_devices("SELECT id FROM visit ORDER BY id", [(1,), (3,), (4,)])
    fleet.check_all_devices(f"SELECT id FROM line WHERE round(hours * rate, 2) = round({hours} * 88.13, 2)", [(1,)])
    fleet.check_all_devices("PRAGMA integrity_check", [("ok",)])


run_scenario(merge_rounded_row)
