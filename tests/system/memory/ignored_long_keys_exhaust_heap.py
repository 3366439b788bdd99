#!/usr/bin/env python3
"""P7: no edit stops sync.

Trigger: INSERT OR IGNORE skips rows whose keys together exceed the heap. The control has short keys.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until


def check_key_sync(fleet: Fleet, row_count: int, key_length: int, is_ignored: bool, heap_megabytes: int) -> None:
    fleet.start_headquarters("CREATE TABLE page(url TEXT PRIMARY KEY, v TEXT NOT NULL);")
    fleet.add_devices("laptop")
    fleet.execute_sql(
        "laptop",
        f"WITH RECURSIVE number(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM number WHERE id < {row_count}) "
        f"INSERT OR IGNORE INTO page SELECT hex(randomblob({key_length // 2})), {'NULL' if is_ignored else 1} "
        "FROM number; INSERT INTO page VALUES ('home', 'v')",
    )
    environment = os.environ | {"JAVA_OPTS": f"-Xmx{heap_megabytes}m -Xmn{heap_megabytes // 10}m"}
    result = fleet.run_command("sync", "laptop", expected_code=None, environment=environment)
    check_equal(result.returncode, 0, f"exit code of sync ({result.stderr})")
    expected = [(1 if is_ignored else row_count + 1,)]
    wait_until(lambda: fleet.query_rows("hq", "SELECT count(*) FROM page") == expected, "headquarters merges", 300)


if __name__ == "__main__":
    run_scenario(
        lambda fleet, is_control: check_key_sync(
            fleet, key_length=16 if is_control else 5_000, row_count=20_000, is_ignored=True, heap_megabytes=80
        )
    )
