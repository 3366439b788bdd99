#!/usr/bin/env python3
"""P2: sites agree on, and list, late values on which a chained transform fails or gives NULL to an added NOT NULL."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.sync_processes import JOB_SQL


MIGRATION_SQL = """
ALTER TABLE job ADD magnitude INTEGER;
ALTER TABLE job ADD successor INTEGER;
ALTER TABLE job ADD required INTEGER NOT NULL DEFAULT 7;
UPDATE job SET magnitude = abs(price);
UPDATE job SET required = price;
UPDATE job SET successor = coalesce(magnitude, 0) + coalesce(required, 100);
"""


def merge_failing_inputs(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("late", "pinned", "current")
    fleet.run_command("pin", "pinned", 1)
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("current")
    for key, price in enumerate((1, 2) if is_control else (-(2**63), "NULL"), 1):
        fleet.execute_sql("late", f"UPDATE job SET price = {price} WHERE id = {key}")
    fleet.sync_all()
    fleet.run_command("unpin", "pinned")
    fleet.sync_device("pinned")
    fleet.check_all_devices("SELECT * FROM job", fleet.query_rows("hq", "SELECT * FROM job"))
    fleet.check_all_devices("SELECT * FROM syncline_differences", [])
    violations = json.loads(fleet.run_command("violations", "hq", "--json").stdout)
    counts = fleet.get_status("hq")["dropped_value_count"], violations["violation_count"]
    check_equal(counts, (0, 0) if is_control else (1, 1), "listed edits and violations at hq")


run_scenario(merge_failing_inputs)
