#!/usr/bin/env python3
"""A backfill stays a transform under a trigger that sets `updated_at`, so late edits are right and not listed.

Trigger: the table has that trigger. The control has none.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import count_listed_edits
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, price INTEGER, note TEXT, updated_at TEXT);
INSERT INTO job VALUES (1, 5, '', '2020-01-01'), (2, 5, '', '2020-01-01');
"""
TRIGGER_SQL = """
CREATE TRIGGER job_updated_at AFTER UPDATE ON job BEGIN
  UPDATE job SET updated_at = CURRENT_TIMESTAMP WHERE id = new.id;
END;
"""


def backfill_prices(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL + ("" if is_control else TRIGGER_SQL))
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "UPDATE job SET price = 9 WHERE id = 1; UPDATE job SET note = 'visited' WHERE id = 2")
    fleet.publish_migration("UPDATE job SET price = price * 100;")
    fleet.sync_device("laptop")
    fleet.check_all_devices(
        "SELECT price, note, updated_at > '2021' FROM job ORDER BY id", [(900, "", 1), (500, "visited", 1)]
    )
    fleet.sync_all()
    for site in (HEADQUARTERS, "laptop"):
        check_equal(count_listed_edits(fleet, site), 0, f"the entries of {site}")


run_scenario(backfill_prices)
