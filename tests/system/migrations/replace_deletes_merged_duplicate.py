#!/usr/bin/env python3
"""MERGE-7, SCHEMA-5: a migration that rewrites each row under its own key keeps merged duplicates, or is refused.

Trigger: two sites insert one UNIQUE email, and a file updates another column by INSERT OR REPLACE ... SELECT from the
same table. The control uses the equivalent UPDATE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, run_scenario


def rewrite_duplicates(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE customer(id INTEGER PRIMARY KEY, email TEXT UNIQUE, credit INT)")
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO customer VALUES (1, 'x', 1)")
    fleet.execute_sql("hq", "INSERT INTO customer VALUES (2, 'x', 2)")
    fleet.sync_all()
    try:
        fleet.publish_migration(
            "UPDATE customer SET credit = credit * 100;"
            if is_control
            else "INSERT OR REPLACE INTO customer SELECT id, email, credit * 100 FROM customer;"
        )
    except SetupError as error:
        if is_control or "is refused" not in str(error):
            raise
        return
    fleet.sync_all()
    print(fleet.run_command("conflicts", "a", expected_code=None).stdout)
    fleet.check_all_devices("SELECT id, credit FROM customer ORDER BY id", [(1, 100), (2, 200)])


run_scenario(rewrite_duplicates)
