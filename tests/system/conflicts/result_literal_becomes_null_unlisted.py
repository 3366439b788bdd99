#!/usr/bin/env python3
"""P9, QUARANTINE-3: a late value that a transform turns into NULL is listed.

Trigger: no WHEN matches the value, but the expression has it as another literal: the priority 3 in THEN 3.
The control writes 4, which the expression does not contain.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario


def write_result_literal(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, priority INT); INSERT INTO job VALUES (1, 1)")
    fleet.add_devices("laptop")
    assignment = f"priority={4 if is_control else 3}"
    fleet.execute_sql("laptop", f"UPDATE job SET {assignment}")
    fleet.publish_migration("UPDATE job SET priority = CASE priority WHEN 1 THEN 2 WHEN 2 THEN 3 END;")
    fleet.sync_all()
    fleet.check_all_devices("SELECT priority FROM job", [(None,)])
    for site in ("hq", "laptop"):
        listing = fleet.run_command("quarantine", site).stdout
        check_true(assignment in listing, f"site={site} does not list {assignment}: {listing}")


run_scenario(write_result_literal)
