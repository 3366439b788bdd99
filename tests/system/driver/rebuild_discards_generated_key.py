#!/usr/bin/env python3
"""CLIENT-3: getGeneratedKeys() must return the key of a committed INSERT, whatever migration follows it.

Trigger: a rebuild makes the key BIGINT between executeUpdate() and getGeneratedKeys(). The control keeps INTEGER.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import get_java_command
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario


def read_key_after_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE invoice(id INTEGER PRIMARY KEY, cents INT)")
    command = get_java_command("ReadKeyAfterInput", fleet.root / HEADQUARTERS, "INSERT INTO invoice(cents) VALUES (5)")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        process.stdout.readline()
        [(expected_key,)] = fleet.query_rows(HEADQUARTERS, "SELECT id FROM invoice")
        fleet.publish_migration(
            f"CREATE TABLE new_invoice(id {'INTEGER' if is_control else 'BIGINT'} PRIMARY KEY, cents BIGINT);"
            "INSERT INTO new_invoice SELECT * FROM invoice;"
            "DROP TABLE invoice; ALTER TABLE new_invoice RENAME TO invoice;"
        )
        check_equal(process.communicate()[0].strip(), str(expected_key), "the generated key")


run_scenario(read_key_after_migration)
