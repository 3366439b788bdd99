#!/usr/bin/env python3
"""CLIENT-3: an INSERT that was prepared before a migration must return the row's primary key, not its hidden rowid.

Trigger: a rebuild changes the INTEGER PRIMARY KEY to BIGINT. The control's rebuild keeps INTEGER.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import get_java_command
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario


def insert_across_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE invoice(id INTEGER PRIMARY KEY, cents INT)")
    command = get_java_command("RepeatKeyedInsert", fleet.root / HEADQUARTERS, "INSERT INTO invoice VALUES (?, 0)")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:

        def check_insert(key: str) -> None:
            print(key, file=process.stdin, flush=True)
            check_equal(process.stdout.readline().strip(), key, "the generated key")

        check_insert("100")
        fleet.publish_migration(
            f"CREATE TABLE new_invoice(id {'INTEGER' if is_control else 'BIGINT'} PRIMARY KEY, cents BIGINT);"
            "INSERT INTO new_invoice SELECT * FROM invoice;"
            "DROP TABLE invoice; ALTER TABLE new_invoice RENAME TO invoice;"
        )
        check_insert("200")


run_scenario(insert_across_migration)
