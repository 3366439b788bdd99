#!/usr/bin/env python3
"""CONFLICT-1: after a snapshot, a write that another site replaced knowingly is not listed as overwritten."""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario, wait_until

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, price INT);
CREATE TABLE photo(id INTEGER PRIMARY KEY, data BLOB);
INSERT INTO part VALUES (1, 1);
INSERT INTO photo VALUES (1, NULL);
"""


def list_conflicts_after_catch_up(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "UPDATE part SET price = 2")
    fleet.sync_device("a")
    wait_until(lambda: fleet.query_rows("hq", "SELECT price FROM part") == [(2,)], "hq shows price=2")

    def overwrite_photo(write_count: int) -> None:
        for _ in range(write_count):
            fleet.execute_sql("hq", f"UPDATE photo SET data = randomblob({1 if is_control else 3_000_000})")
            time.sleep(1.1)  # Each value is sealed separately, so the log outgrows the snapshot.

    overwrite_photo(12)
    fleet.execute_sql("hq", "UPDATE part SET price = 3")  # Has seen a's write.
    fleet.execute_sql("b", "UPDATE part SET price = 4")  # Has not.
    fleet.sync_device("b")
    overwrite_photo(14)
    result = json.loads(fleet.run_command("sync", "a", "--json").stdout)
    if result["is_snapshot_loaded"] == is_control:
        raise SetupError(f"is_snapshot_loaded={result['is_snapshot_loaded']} with is_control={is_control}")
    fleet.sync_device("a")
    check_equal(
        fleet.query_rows("a", "SELECT lost_value, kind FROM syncline_conflicts WHERE kind <> 'undetermined'"),
        [],
        "a's conflicts",
    )


run_scenario(list_conflicts_after_catch_up)
