#!/usr/bin/env python3
"""P1, QUARANTINE-3: quarantine lists ten dropped values of 30 MB with the default heap."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario, wait_until


def list_large_dropped_values(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, note, photo)")
    fleet.add_devices("a")
    for key in range(10):
        fleet.execute_sql(
            "a", f"INSERT INTO job VALUES ({key}, 'note', zeroblob({30_000 if is_control else 30_000_000}))"
        )
    fleet.publish_migration("ALTER TABLE job DROP COLUMN photo")
    fleet.sync_device("a")
    wait_until(
        lambda: fleet.query_rows(HEADQUARTERS, "SELECT dropped_value_count FROM syncline_status") == [(10,)],
        "the merge",
    )
    result = fleet.run_command("quarantine", HEADQUARTERS, expected_code=None)
    check_equal(result.returncode, 0, f"exit code of quarantine ({result.stderr[-120:]})")


run_scenario(list_large_dropped_values)
