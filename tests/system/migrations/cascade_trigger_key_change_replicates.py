#!/usr/bin/env python3
"""OPS-11: repair must undo the writes of the triggers that the cascade of a DROP TABLE fired.

Trigger: an AFTER DELETE trigger updates a key column, which the outbox records as a DELETE and an INSERT.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.recovery import JOB_SQL, LINE_SQL, REBUILD_SQL

STOCK_SQL = """
CREATE TABLE stock(line_id INTEGER NOT NULL, location TEXT NOT NULL, PRIMARY KEY({key_columns}));
INSERT INTO stock VALUES (1, 'van'), (2, 'van');
CREATE TRIGGER restock AFTER DELETE ON line BEGIN UPDATE stock SET location = 'depot' WHERE line_id = OLD.id; END;
"""


def rebuild_parent_table(fleet: Fleet, is_control: bool) -> None:
    key_columns = "line_id" if is_control else "line_id, location"
    fleet.start_headquarters(JOB_SQL + LINE_SQL + STOCK_SQL.format(key_columns=key_columns))
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", REBUILD_SQL)
    fleet.run_command("repair", "a", expected_code=1)
    fleet.sync_all()
    fleet.check_all_devices("SELECT id FROM line", [(1,), (2,)])
    fleet.check_all_devices("SELECT * FROM stock ORDER BY line_id", [(1, "van"), (2, "van")])


run_scenario(rebuild_parent_table)
