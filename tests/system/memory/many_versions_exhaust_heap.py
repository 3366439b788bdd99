#!/usr/bin/env python3
"""SCHEMA-2: the memory of `migrate` must not grow with the number of versions times the number of tables.

Each file changes one of 40 tables. A heap of 40 MB stands for over ten times the versions. The control has
few files.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.migrations import write_migration

TABLE_COUNT = 40
COLUMN_COUNT = 40
FILE_COUNT = 80


def publish_many_versions(fleet: Fleet, is_control: bool) -> None:
    columns = ", ".join(f"attribute_{index} TEXT" for index in range(COLUMN_COUNT))
    fleet.start_headquarters(
        "".join(f"CREATE TABLE entity_{index}(id INTEGER PRIMARY KEY, {columns});" for index in range(TABLE_COUNT))
    )
    fleet.environment = os.environ | {"JAVA_OPTS": "-Xms40m -Xmx40m -Xmn8m -XX:+ExitOnOutOfMemoryError"}
    for file_count in 5 if is_control else FILE_COUNT, 1:
        for _ in range(file_count):
            version = fleet.schema_version
            write_migration(fleet, f"ALTER TABLE entity_{version % TABLE_COUNT} ADD extra_{version} INTEGER;")
        result = fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
        check_equal(result.returncode, 0, f"exit code of migrate with file_count={file_count} ({result.stderr[-200:]})")
    check_equal(fleet.get_status(HEADQUARTERS)["latest_schema_version"], fleet.schema_version, "latest version")


run_scenario(publish_many_versions)
