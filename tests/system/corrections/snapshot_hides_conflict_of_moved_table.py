#!/usr/bin/env python3
"""P9: if a write lost before a migration moved its whole table, its author lists it or names the unexamined period.

Trigger: the author receives the winner and the migration in a snapshot. In the control it reads the log.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from snapshot_hides_conflict_of_moved_column import lose_write_before_move

MOVE_SQL = """
CREATE TABLE job_note(code TEXT PRIMARY KEY, body TEXT);
INSERT INTO job_note SELECT 'J' || id, group_concat(note) FROM job GROUP BY id;
DROP TABLE job;
"""


def catch_up_after_move(fleet: Fleet, is_control: bool) -> None:
    lose_write_before_move(fleet, MOVE_SQL, is_control)
    fleet.sync_device("ana")
    values = [entry["value"] for entry in json.loads(fleet.run_command("review", "ana", "--json").stdout)["entries"]]
    period = fleet.get_status("ana")["unknown_conflicts"]
    check_true(values == ["ana"] or period is not None, f"site=ana lists {values=} and {period=}")


run_scenario(catch_up_after_move)
