#!/usr/bin/env python3
"""P8: two devices must not change a value on a fleet's only depot unless `history` lists the write."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import execute_without_triggers
from fleet import Fleet, check_true, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL


def outvote_only_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    for site in ["a"] if is_control else ["a", "b"]:
        execute_without_triggers(fleet, site, "UPDATE job SET note = 'anonymous' WHERE id = 1")
    for site in fleet.devices * 2:
        fleet.run_command("compare", site, expected_code=None)
    history = fleet.run_command("history", "hq", "job", 1, "--json").stdout
    rows = fleet.query_rows("hq", NOTE_SQL)
    check_true(rows == [("new",)] or "anonymous" in history, f"hq has note={rows} with history={history}")


run_scenario(outvote_only_depot)
