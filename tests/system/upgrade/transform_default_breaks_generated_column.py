#!/usr/bin/env python3
"""B9: a laptop migrates although a generated column rejects both its late value and the column's default."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario


def transform_generated_input(fleet: Fleet, is_control: bool, release: str = "") -> None:
    fleet.launcher = get_previous_launcher(release) if release else LAUNCHER
    default = "NULL" if is_control else "''"
    fleet.start_headquarters(
        f"CREATE TABLE job(id INTEGER PRIMARY KEY, legacy TEXT, doc TEXT DEFAULT {default}, city AS (doc ->> 'city'))"
    )
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO job VALUES (1, 'draft', NULL)")
    fleet.publish_migration("UPDATE job SET doc = legacy;")
    if release:
        fleet.kill_server("hq")
        fleet.launcher = LAUNCHER
        fleet.start_server("hq")
    result = [fleet.run_command("sync", "a", expected_code=None) for _ in range(2)][-1]
    check_equal(fleet.get_status("a")["schema_version"], 2, f"schema_version ({result.stderr})")
    check_equal(fleet.query_rows("hq", "SELECT legacy FROM job"), [("draft",)], "hq's jobs")


if __name__ == "__main__":
    run_scenario(transform_generated_input)
