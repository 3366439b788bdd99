#!/usr/bin/env python3
"""B1: a committed edit reaches the fleet.

Trigger: one transaction inserts 200,000 rows with random 1,000-byte text keys. Every `sync` of the laptop then runs
out of heap. The control has the text in another column.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def sync_long_keys(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE page(url TEXT PRIMARY KEY, title TEXT)")
    fleet.add_devices("laptop")
    fleet.execute_sql(
        "laptop",
        "WITH RECURSIVE number(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM number WHERE id < 200000) "
        f"INSERT INTO page({'title, url' if is_control else 'url, title'}) SELECT hex(randomblob(500)), id FROM number",
    )
    result = fleet.run_command("sync", "laptop", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of sync ({result.stderr[-300:]})")


run_scenario(sync_long_keys)
