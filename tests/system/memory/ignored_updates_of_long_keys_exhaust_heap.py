#!/usr/bin/env python3
"""P7: no edit stops sync.

Trigger: UPDATE OR IGNORE skips rows whose keys together exceed the heap. The control has short keys.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until


def skip_updates(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE page(url TEXT PRIMARY KEY, v TEXT NOT NULL) WITHOUT ROWID;"
        "WITH RECURSIVE number(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM number WHERE id < 20000) "
        f"INSERT INTO page SELECT id || printf('%.*c', {16 if is_control else 5_000}, 'k'), 'v' FROM number"
    )
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "UPDATE OR IGNORE page SET v = NULL; INSERT INTO page VALUES ('home', 'v')")
    environment = os.environ | {"JAVA_OPTS": "-Xmx80m -Xmn8m"}
    result = fleet.run_command("sync", "laptop", expected_code=None, environment=environment)
    check_equal(result.returncode, 0, f"exit code of sync ({result.stderr})")
    wait_until(lambda: bool(fleet.query_rows("hq", "SELECT 1 FROM page WHERE url = 'home'")), "headquarters merges")


run_scenario(skip_updates)
