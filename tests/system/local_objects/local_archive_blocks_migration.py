#!/usr/bin/env python3
"""B6, O1: a laptop applies a migration that drops a local table with an application's collation, as with 0.4.0.

Trigger: the WITHOUT ROWID table's key has a collation that only the application defines. The control has NOCASE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL


def drop_collated_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    with fleet.open_database("laptop") as connection:
        connection.create_collation("german", lambda left, right: (left > right) - (left < right))
        collation_name = "NOCASE" if is_control else "german"
        connection.execute(f"CREATE TABLE local_tag(name TEXT COLLATE {collation_name} PRIMARY KEY) WITHOUT ROWID")
        connection.execute("INSERT INTO local_tag VALUES ('pump')")
    fleet.publish_migration("DROP TABLE IF EXISTS local_tag; ALTER TABLE job ADD tag TEXT;")
    result = fleet.run_command("sync", "laptop", expected_code=None)
    check_equal(fleet.get_status("laptop")["schema_version"], 2, f"the laptop's version, with stderr={result.stderr!r}")


run_scenario(drop_collated_table)
