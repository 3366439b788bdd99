#!/usr/bin/env python3
"""SCHEMA-5: a migration's UPDATE must not publish a duplicate that OR IGNORE skips.

Trigger: two sites have inserted another value concurrently, so headquarters has one unrelated UNIQUE violation.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario, wait_until

SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE);
INSERT INTO part VALUES (1, 'A'), (2, 'B');
"""


def update_to_duplicate_in_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "INSERT INTO part VALUES (3, 'X')")
    fleet.execute_sql("b", f"INSERT INTO part VALUES (4, '{'Y' if is_control else 'X'}')")
    fleet.sync_all()
    wait_until(lambda: fleet.query_rows("hq", "SELECT count(*) FROM part") == [(4,)], "hq has 4 rows")
    sql = "UPDATE OR IGNORE part SET serial = 'A' WHERE id = 2;"
    if not is_control:
        fleet.check_migration_refused(sql, "first resolve the duplicates")
        fleet.execute_sql("hq", "UPDATE part SET serial = 'Y' WHERE id = 4")
    fleet.publish_migration(sql)
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM part WHERE serial < 'X' ORDER BY id", [(1, "A"), (2, "B")])


run_scenario(update_to_duplicate_in_migration)
