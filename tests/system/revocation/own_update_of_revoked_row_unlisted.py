#!/usr/bin/env python3
"""P1, QUARANTINE-2: after a dead depot is revoked, a laptop's update of a row that only that depot had is applied or
in its quarantine."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario, wait_until

SCHEMA = "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, state TEXT); INSERT INTO job VALUES ('j1', 'new');"


def list_own_update(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_depot("north")
    fleet.add_devices("a")
    fleet.kill_server(HEADQUARTERS)
    fleet.execute_sql("north", "INSERT INTO job VALUES ('j2', 'dispatched')")

    def has_pulled_row() -> bool:
        fleet.run_command("sync", "a", "--depot", fleet.addresses["north"], expected_code=None)
        return len(fleet.query_rows("a", "SELECT id FROM job")) == 2

    wait_until(has_pulled_row, "a has j2")
    fleet.execute_sql("a", f"UPDATE job SET state = 'done, 6 hours' WHERE id = '{'j1' if is_control else 'j2'}'")
    fleet.kill_server("north")
    shutil.rmtree(fleet.root / "north")
    fleet.start_server(HEADQUARTERS)
    fleet.run_command("revoke", HEADQUARTERS, "north")
    fleet.sync_all()
    visible_text = str(fleet.query_rows("a", "SELECT * FROM job")) + fleet.run_command("quarantine", "a").stdout
    conflicts = fleet.query_rows("a", "SELECT kind, row_key, lost_value FROM syncline_conflicts")
    fleet.run_command("quarantine", HEADQUARTERS, "--release")
    wait_until(lambda: len(fleet.query_rows(HEADQUARTERS, "SELECT id FROM job")) == 2, "the release")
    fleet.sync_all()
    fleet.check_all_devices("SELECT count(*) FROM job WHERE state = 'done, 6 hours'", [(1,)])
    check_true(
        "done, 6 hours" in visible_text,
        f"before the release the update was in neither the table nor the quarantine; conflicts: {conflicts}",
    )


run_scenario(list_own_update)
