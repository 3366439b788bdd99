#!/usr/bin/env python3
"""P7: no edit stops the sync of other sites.

Trigger: a laptop pushes one transaction of rows with random 1,000-byte text keys, and headquarters runs out of heap
while it merges them. That depends on timing, so there are three pushes. The control has the text in another column.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until

ROW_COUNTS = 110_000, 100_000, 95_000


def push_long_keys(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "".join(f"CREATE TABLE page{count}(url TEXT PRIMARY KEY, v TEXT);" for count in ROW_COUNTS)
    )
    fleet.add_devices("laptop")
    server = fleet.servers["hq"]
    values_sql = "id, hex(randomblob(500))" if is_control else "hex(randomblob(500)), 'v'"
    for row_count in ROW_COUNTS:
        fleet.execute_sql(
            "laptop",
            f"WITH RECURSIVE number(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM number WHERE id < {row_count}) "
            f"INSERT INTO page{row_count} SELECT {values_sql} FROM number",
        )
        fleet.run_command("sync", "laptop", expected_code=None)
        wait_until(
            lambda: server.poll() is not None or bool(fleet.query_rows("hq", f"SELECT 1 FROM page{row_count} LIMIT 1")),
            "headquarters merges the rows or exits",
            300,
        )
        check_equal(server.poll(), None, f"exit code at row_count={row_count} ({(fleet.root / 'hq.log').read_text()})")


run_scenario(push_long_keys)
