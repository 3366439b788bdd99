#!/usr/bin/env python3
"""OPS-10, SCHEMA-5: a laptop's own plain index must not block CREATE INDEX IF NOT EXISTS, however far behind it is."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def run_index_collision(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);")
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "CREATE INDEX job_state ON job(state)")
    fleet.publish_migration("CREATE INDEX IF NOT EXISTS job_state ON job(state);")
    if is_control:
        fleet.sync_device("laptop")
    fleet.publish_migration("DROP INDEX job_state;")
    for _ in range(2):
        result = fleet.run_command("sync", "laptop", expected_code=None)
    check_equal(fleet.get_status("laptop")["schema_version"], 3, f"schema_version ({result.stderr})")


run_scenario(run_index_collision)
