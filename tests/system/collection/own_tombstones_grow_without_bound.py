#!/usr/bin/env python3
"""COLLECT-1: a laptop collects tombstones, so its file stops growing while its row count is constant.

Trigger: the laptop replaces the 10,000 rows of a queue table every 420 days, which exceeds the retention of its own
tombstones. In the control another laptop does.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, MachineClocks
from fleet import Fleet, check_true, run_scenario

REPLACE_SQL = "DELETE FROM queue; INSERT INTO queue SELECT hex(randomblob(16)), 1 FROM generate_series(1, 10000)"
USED_BYTES_SQL = """
SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count, pragma_page_size
"""


def replace_queue_rows(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters("CREATE TABLE queue(id TEXT PRIMARY KEY NOT NULL, value INT)")
    fleet.add_devices("a", "b")
    used_bytes = []
    for _ in range(9):
        clocks.execute_sql("b" if is_control else "a", REPLACE_SQL)
        if is_control:
            fleet.sync_device("b")
        fleet.sync_device("a")
        clocks.advance_time(420 * DAY_S)
        fleet.sync_device("a")
        used_bytes.append(fleet.query_rows("a", USED_BYTES_SQL)[0][0])
    check_true(used_bytes[-1] < 1.25 * used_bytes[2], f"used bytes of a's data.db by month: {used_bytes}")


run_scenario(replace_queue_rows)
