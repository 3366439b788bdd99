#!/usr/bin/env python3
"""P9: a write that another site overwrote unseen stays listed if its author inserts the row again during a pull."""

import sys
from pathlib import Path
import time

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def insert_between_merges(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT); INSERT INTO job VALUES (1, 'new');")
    fleet.add_devices("a")
    fleet.run_command("pin", "a", 1)  # The pins only split the pull into three merges, as a slow link does.
    fleet.publish_migration("ALTER TABLE job ADD priority INTEGER;")
    fleet.publish_migration("ALTER TABLE job ADD note TEXT;")
    fleet.execute_sql("hq", "DELETE FROM job")
    time.sleep(2)  # Each edit of headquarters gets its own batch.
    fleet.execute_sql("hq", "INSERT INTO job(id, state) VALUES (1, 'reopened')")
    time.sleep(2)
    fleet.execute_sql("a", "UPDATE job SET state = 'lost'")
    fleet.publish_migration("ALTER TABLE job ADD owner TEXT;")
    fleet.execute_sql("hq", "UPDATE job SET state = 'winner', owner = 'hq'")
    time.sleep(2)
    fleet.sync_device("a")
    conflict_sql = "SELECT lost_value FROM syncline_conflicts WHERE lost_value = 'lost'"
    check_equal(fleet.query_rows("a", conflict_sql), [("lost",)], "a's conflicts after the DELETE")
    if not is_control:
        fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'again')")  # The trigger.
    for version in (3, 4):
        fleet.run_command("pin", "a", version)
        fleet.run_command("quarantine", "a", "--replay")
    fleet.sync_all()
    check_equal(fleet.query_rows("a", conflict_sql), [("lost",)], "a's final conflicts")


run_scenario(insert_between_merges)
