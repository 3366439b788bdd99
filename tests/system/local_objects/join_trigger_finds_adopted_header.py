#!/usr/bin/env python3
"""A joining site's trigger finds an adopted row by a condition, although that row has a greater key.

The control's header has the least key.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

TRIGGER_SQL = """
CREATE TABLE local_title(id, title);
CREATE TRIGGER local_insert AFTER INSERT ON line BEGIN
  INSERT INTO local_title VALUES (new.id, (SELECT body FROM line WHERE job_id = new.job_id AND is_header));
END;
"""


def join_with_header_lookup(fleet: Fleet, is_control: bool) -> None:
    with contextlib.closing(sqlite3.connect(fleet.root / "app.db")) as connection:
        connection.executescript(
            f"""
            CREATE TABLE line(id INTEGER PRIMARY KEY, job_id, is_header, body);
            INSERT INTO line VALUES ({1 if is_control else 9}, 7, 1, 'boiler'), (2, 7, 0, 'valve'), (3, 7, 0, 'seal')"""
        )
    fleet.start_headquarters(base_database=fleet.root / "app.db")
    fleet.publish_migration(TRIGGER_SQL)
    fleet.add_devices("joiner")
    fleet.check_all_devices("SELECT title FROM local_title", [("boiler",)] * 3)
    check_equal(fleet.get_status("joiner")["warnings"], [], "the joiner's warnings")


run_scenario(join_with_header_lookup)
