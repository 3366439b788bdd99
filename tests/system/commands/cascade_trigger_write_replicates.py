#!/usr/bin/env python3
"""OPS-11: the cascade of a DROP TABLE fires a BEFORE DELETE trigger. repair must undo that trigger's writes too."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, REBUILD_SQL

LINE_SQL = """
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job(id) ON DELETE CASCADE);
INSERT INTO line VALUES (1, 1), (2, 2);
CREATE TABLE stock(id INTEGER PRIMARY KEY, quantity INTEGER);
INSERT INTO stock VALUES (1, 100);
"""


def rebuild_parent_table(fleet: Fleet, is_control: bool) -> None:
    timing = "AFTER" if is_control else "BEFORE"
    trigger_sql = f"CREATE TRIGGER restock {timing} DELETE ON line BEGIN UPDATE stock SET quantity = quantity + 1; END"
    fleet.start_headquarters(JOB_SQL + LINE_SQL + trigger_sql)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", REBUILD_SQL)
    fleet.run_command("repair", "a", expected_code=1)
    fleet.sync_all()
    fleet.check_all_devices("SELECT quantity, (SELECT count(*) FROM line) FROM stock", [(100, 2)])


run_scenario(rebuild_parent_table)
