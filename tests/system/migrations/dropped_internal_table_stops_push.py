#!/usr/bin/env python3
"""P1, OPS-11: after a client drops an empty internal table, repair lets the unsent edit reach the fleet."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, state TEXT); INSERT INTO job VALUES ('j1', 'new');"


def push_after_dropped_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "INSERT INTO job VALUES ('j2', 'unsent')")
    if not is_control:
        fleet.execute_sql("a", "DROP TABLE _syncline_held")
    advice = fleet.run_command("repair", "a", expected_code=None).stdout[:140]
    fleet.run_command("sync", "a", expected_code=None)
    fleet.sync_device("b")
    check_equal(
        fleet.query_rows("b", "SELECT id FROM job ORDER BY id"),
        [("j1",), ("j2",)],
        f"b after repair printed {advice!r}",
    )


run_scenario(push_after_dropped_table)
