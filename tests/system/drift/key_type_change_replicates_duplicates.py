#!/usr/bin/env python3
"""`repair` undoes a changed column type, and its side effects do not replicate (X6).

Trigger: a plain client rebuilds a table to replace its TEXT key by an INTEGER PRIMARY KEY, which SQLite assigns. Nobody
writes a row. In the control the rebuild keeps the key's type and values.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

QUERY = "SELECT * FROM invoice ORDER BY id"
EXPECTED_ROWS = [("a7f3", 100), ("c912", 250)]


def change_key_type(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE invoice(id TEXT PRIMARY KEY NOT NULL, amount INTEGER);"
        "INSERT INTO invoice VALUES ('a7f3', 100), ('c912', 250);"
    )
    fleet.add_devices("ana", "ben")
    key_type, column_names = ("TEXT", "id, amount") if is_control else ("INTEGER", "amount")
    fleet.execute_sql(
        "ana",
        f"""BEGIN; CREATE TABLE new_invoice(id {key_type} PRIMARY KEY NOT NULL, amount INTEGER);
        INSERT INTO new_invoice({column_names}) SELECT {column_names} FROM invoice;
        PRAGMA legacy_alter_table = ON; DROP TABLE invoice; ALTER TABLE new_invoice RENAME TO invoice; COMMIT""",
    )
    result = fleet.run_command("repair", "ana", expected_code=None)
    for site in "ana", "ben":
        fleet.sync_device(site)
    description = f"the invoices at site=ben after repair's exit_code={result.returncode}, stdout={result.stdout!r}"
    check_equal(fleet.query_rows("ben", QUERY), EXPECTED_ROWS, description)


run_scenario(change_key_type)
