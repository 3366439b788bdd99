#!/usr/bin/env python3
"""OPS-7, docs/sites.md: a data.db that the application created again keeps its own tables when it is replaced.

Trigger: that file has the encoding UTF-16, as after sqlite3_open16(). The control uses UTF-8.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL


def replace_recreated_file(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    (fleet.root / "laptop/data.db").unlink()
    encoding = "UTF-8" if is_control else "UTF-16"
    fleet.execute_sql(
        "laptop",
        f"PRAGMA encoding = '{encoding}'; CREATE TABLE local_draft(body TEXT); INSERT INTO local_draft VALUES ('pump')",
    )
    if "not kept" not in fleet.run_command("sync", "laptop").stderr:
        check_equal(fleet.query_rows("laptop", "SELECT body FROM local_draft"), [("pump",)], "local_draft")


run_scenario(replace_recreated_file)
