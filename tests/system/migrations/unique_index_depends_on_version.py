#!/usr/bin/env python3
"""CLIENT-1: every supported SQLite can write a merged row whose value in a UNIQUE index depends on the version, and
the constraint still rejects duplicates.

The control stores portable values. SQLITE_SHELLS can list further `sqlite3` programs; 3.42 to 3.46 misread the first.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario

SHELLS = ["sqlite3", *os.getenv("SQLITE_SHELLS", "").split()]
DOCUMENTS = {"decimal": '{"a":34.819191}', "escaped": r'{"\u0061":1}', "json5": '{"a":1,}'}


def run_shell(fleet: Fleet, shell: str, sql: str) -> str:
    command = [shell, fleet.root / "a/data.db", f"BEGIN; {sql}; PRAGMA integrity_check; ROLLBACK"]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


def write_merged_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "".join(
            f"""CREATE TABLE {table}(id INTEGER PRIMARY KEY, doc TEXT); INSERT INTO {table} VALUES (1, '{{"a":5}}');
            CREATE UNIQUE INDEX {table}_a ON {table}(doc ->> 'a');"""
            for table in DOCUMENTS
        )
    )
    fleet.add_devices("a", "b")
    values = {table: '{"a":1}' if is_control else document for table, document in DOCUMENTS.items()}
    fleet.run_command("sql", "b", "".join(f"INSERT INTO {table} VALUES (2, '{values[table]}');" for table in values))
    fleet.sync_device("b")
    fleet.sync_device("a")
    for shell in SHELLS:
        for table in DOCUMENTS:
            for sql in (
                f"UPDATE {table} SET doc = json_object('a', 6) WHERE id = 2",
                f"DELETE FROM {table} WHERE id = 2",
                f"INSERT INTO {table} VALUES (3, json_object('a', 7))",
                f"REPLACE INTO {table} VALUES (3, json_object('a', 5))",
            ):
                check_equal(run_shell(fleet, shell, sql), "ok\n", f"{shell}: {sql}")
            output = run_shell(fleet, shell, f"UPDATE {table} SET doc = json_object('a', 5) WHERE id = 2")
            check_true("UNIQUE constraint failed" in output, f"{shell}: duplicate in {table}: {output}")
    fleet.execute_sql("a", "".join(f"DELETE FROM {table} WHERE id = 2;" for table in DOCUMENTS))
    fleet.run_command("repair", "a")
    fleet.sync_device("a")
    check_equal([text for text in fleet.get_status("a")["warnings"] if "masked" in text], [], "warnings after repair")
    for table in DOCUMENTS:
        sql = f"INSERT INTO {table} VALUES (3, json_object('a', 5)) ON CONFLICT DO NOTHING"
        check_equal(run_shell(fleet, "sqlite3", sql), "ok\n", sql)


run_scenario(write_merged_rows)
