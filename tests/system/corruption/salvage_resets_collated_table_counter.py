#!/usr/bin/env python3
"""OPS-7: the replacement of a corrupt data.db keeps a local table's AUTOINCREMENT counter, so no key is used twice.

Trigger: the table has an index with an application's collation. The control's index uses NOCASE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, SetupError, check_equal, run_scenario
from support.recovery import JOB_SQL, corrupt_table


def execute_with_collation(fleet: Fleet, sql: str) -> None:
    with fleet.open_database("a") as connection:
        connection.create_collation("LOCALIZED", lambda left, right: (left > right) - (left < right))
        connection.executescript(sql)


def insert_after_replacement(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a")
    execute_with_collation(
        fleet,
        f"""
        CREATE TABLE local_draft(id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT);
        CREATE INDEX local_draft_body ON local_draft(body COLLATE {'NOCASE' if is_control else 'LOCALIZED'});
        INSERT INTO local_draft(body) VALUES ('first'), ('second'), ('third');
        DELETE FROM local_draft WHERE id > 1;""",
    )
    corrupt_table(fleet, "a", "job")
    fleet.execute_sql(HEADQUARTERS, "UPDATE job SET state = 'done'")  # Its merge reads the corrupt page.
    fleet.sync_all()
    if not (fleet.root / "a/corrupt-1").exists():
        raise SetupError("site=a has not replaced data.db")
    execute_with_collation(fleet, "INSERT INTO local_draft(body) VALUES ('fourth')")
    rows = fleet.query_rows("a", "SELECT id FROM local_draft NOT INDEXED")
    check_equal(rows, [(1,), (4,)], f"keys of local_draft (warnings={fleet.get_status('a')['warnings']})")


run_scenario(insert_after_replacement)
