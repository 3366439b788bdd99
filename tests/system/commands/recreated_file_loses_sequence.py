#!/usr/bin/env python3
"""OPS-7, docs/sites.md: a data.db that the application created again keeps its own tables when it is replaced.

Trigger: a local AUTOINCREMENT table of that file has deleted its last row. Its sqlite_sequence entry is not copied, so the
id is assigned twice. The control does not lose data.db.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL


DRAFT_SQL = """
CREATE TABLE local_draft(id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT);
INSERT INTO local_draft(body) VALUES ('first'), ('second');
DELETE FROM local_draft WHERE id = 2;
"""


def replace_recreated_file(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    if not is_control:
        (fleet.root / "laptop/data.db").unlink()
    fleet.execute_sql("laptop", DRAFT_SQL)
    fleet.sync_all()
    fleet.execute_sql("laptop", "INSERT INTO local_draft(body) VALUES ('third')")
    check_equal(fleet.query_rows("laptop", "SELECT * FROM local_draft"), [(1, "first"), (3, "third")], "local_draft")


run_scenario(replace_recreated_file)
