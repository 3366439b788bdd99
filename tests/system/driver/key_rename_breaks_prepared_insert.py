#!/usr/bin/env python3
"""CLIENT-3, MERGE-9: a prepared INSERT that names no renamed column must work after a migration, as in sqlite-jdbc.

Trigger: the migration renames the key column. The control renames another column.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.java_clients import get_java_command


def insert_across_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE part(code TEXT PRIMARY KEY, name TEXT)")
    command = get_java_command("RepeatInsert", fleet.root / HEADQUARTERS, "INSERT INTO part VALUES (?, NULL)")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:

        def check_insert(code: str) -> None:
            print(code, file=process.stdin, flush=True)
            check_equal(process.stdout.readline().strip(), "1", f"update count for code={code}")

        check_insert("P-1")
        fleet.publish_migration(f"ALTER TABLE part RENAME {'name' if is_control else 'code'} TO label;")
        check_insert("P-2")


run_scenario(insert_across_migration)
