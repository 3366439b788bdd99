#!/usr/bin/env python3
"""MERGE-1, OPS-7: edits that the driver saw keep their times when the outbox is damaged.

One of them precedes another site's write, and the others, with many records and a large value, follow it.
The control damages another table.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, create_stopped_fleet
from fleet import Fleet, run_scenario
from support.recovery import corrupt_table

BULK_INSERT_SQL = """
WITH RECURSIVE ids(id) AS (SELECT 3 UNION ALL SELECT id + 1 FROM ids LIMIT 6000)
INSERT INTO job SELECT id, iif(id = 4, hex(zeroblob(3000000)), 'fourth') FROM ids"""


def recover_unreadable_edits(fleet: Fleet, is_control: bool) -> None:
    clocks = create_stopped_fleet(fleet)
    clocks.execute_with_driver("a", "UPDATE job SET note = 'first' WHERE id = 1")
    clocks.advance_time(DAY_S)
    clocks.execute_sql("b", "UPDATE job SET note = 'second'; INSERT INTO job VALUES (3, 'second')")
    for sql in "UPDATE job SET note = 'third' WHERE id = 2", BULK_INSERT_SQL:
        clocks.advance_time(DAY_S)
        clocks.execute_with_driver("a", sql)
    corrupt_table(fleet, "a", "_syncline_vector" if is_control else "_syncline_outbox")
    fleet.start_server("hq")
    fleet.sync_device("a")
    fleet.sync_all()
    fleet.check_all_devices("SELECT note FROM job WHERE id < 4", [("second",), ("third",), ("fourth",)])
    fleet.check_all_devices("SELECT count(*), max(length(note)) FROM job", [(6002, 6000000)])


run_scenario(recover_unreadable_edits)
