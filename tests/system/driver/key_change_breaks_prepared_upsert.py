#!/usr/bin/env python3
"""C3: a prepared upsert that names no changed column works after a migration, as in sqlite-jdbc.

Trigger: the migration makes the UNIQUE column the key, and drops the old key. The control renames another column.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.java_clients import get_java_command

UPSERT_SQL = "INSERT INTO part(serial) VALUES (?) ON CONFLICT(serial) DO UPDATE SET stock = stock + 1"
RENAME_SQL = "ALTER TABLE part RENAME name TO label;"
REBUILD_SQL = """
CREATE TABLE new_part(serial TEXT PRIMARY KEY NOT NULL, stock, name);
INSERT INTO new_part SELECT serial, stock, name FROM part;
DROP TABLE part;
ALTER TABLE new_part RENAME TO part;
"""


def upsert_across_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, stock, name)")
    command = get_java_command("RepeatInsert", fleet.root / HEADQUARTERS, UPSERT_SQL)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:

        def run_upsert(serial: str) -> str:
            print(serial, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        check_equal(run_upsert("S1"), "1", "update count before the migration")
        fleet.publish_migration(RENAME_SQL if is_control else REBUILD_SQL)
        check_equal([run_upsert("S2"), run_upsert("S3")], ["1", "1"], "update counts after the migration")
    rows = fleet.query_rows(HEADQUARTERS, "SELECT serial FROM part ORDER BY serial")
    check_equal(rows, [("S1",), ("S2",), ("S3",)], "the stored rows")


run_scenario(upsert_across_migration)
