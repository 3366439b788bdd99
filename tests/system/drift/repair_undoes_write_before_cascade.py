#!/usr/bin/env python3
"""B1, OPS-11: repair keeps the application's own INSERTs that directly precede a DROP TABLE.

They go to the table that a BEFORE DELETE trigger of the cascade writes. The control waits 20 ms before the DROP TABLE.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL

LINE_SQL = """
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job(id) ON DELETE CASCADE);
INSERT INTO line VALUES (1, 1), (2, 2);
CREATE TABLE stock(id INTEGER PRIMARY KEY, quantity INTEGER);
INSERT INTO stock VALUES (1, 100);
CREATE TRIGGER restock BEFORE DELETE ON line BEGIN UPDATE stock SET quantity = quantity + 1 WHERE id = 1; END;
"""
ROW_COUNT = 500


def insert_before_rebuild(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + LINE_SQL)
    fleet.add_devices("a", "b")
    for attempt in range(6):  # The last INSERT and the DROP TABLE must share a millisecond.
        keys = [(2 + attempt * ROW_COUNT + index,) for index in range(ROW_COUNT)]
        with fleet.open_database("a") as connection:
            connection.execute("PRAGMA foreign_keys = ON")
            connection.execute("PRAGMA legacy_alter_table = ON")
            connection.execute("BEGIN")
            connection.execute("CREATE TABLE new_job(id INTEGER PRIMARY KEY, state TEXT, price INTEGER)")
            connection.execute("INSERT INTO new_job SELECT * FROM job")
            connection.executemany("INSERT INTO stock VALUES (?, 5)", keys)
            if is_control:
                time.sleep(0.02)
            connection.execute("DROP TABLE job")
            connection.execute("ALTER TABLE new_job RENAME TO job")
            connection.execute("COMMIT")
        print(fleet.run_command("repair", "a", expected_code=1).stdout)
        fleet.sync_all()
        fleet.check_all_devices("SELECT count(*) FROM stock WHERE id > 1", [((attempt + 1) * ROW_COUNT,)])


run_scenario(insert_before_rebuild)
