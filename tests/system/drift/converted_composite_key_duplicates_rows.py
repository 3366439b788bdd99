#!/usr/bin/env python3
"""A key that another column type has converted, such as '1067' of '01067', does not replicate (X6).

Trigger: a plain client changes one TEXT column of a composite key to INTEGER, and the other one also holds digits with
a leading zero. Nobody writes a row. In the control the other column holds letters.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

COLUMNS_SQL = "(zip {} NOT NULL, month TEXT NOT NULL, amount INTEGER, PRIMARY KEY (zip, month))"


def convert_key_column(fleet: Fleet, is_control: bool) -> None:
    month = "March" if is_control else "03"
    expected_rows = [("01067", month, 100), ("04109", month, 250)]
    fleet.start_headquarters(
        f"CREATE TABLE fee{COLUMNS_SQL.format('TEXT')}; INSERT INTO fee VALUES {expected_rows[0]}, {expected_rows[1]};"
    )
    fleet.add_devices("ana", "ben")
    fleet.execute_sql(
        "ana",
        f"""BEGIN; CREATE TABLE new_fee{COLUMNS_SQL.format('INTEGER')}; INSERT INTO new_fee SELECT * FROM fee;
        PRAGMA legacy_alter_table = ON; DROP TABLE fee; ALTER TABLE new_fee RENAME TO fee; COMMIT""",
    )
    result = fleet.run_command("repair", "ana", expected_code=None)
    for site in "ana", "ben":
        fleet.sync_device(site)
    description = f"the fees at site=ben after repair's exit_code={result.returncode}, stdout={result.stdout!r}"
    check_equal(fleet.query_rows("ben", "SELECT * FROM fee ORDER BY zip"), expected_rows, description)


run_scenario(convert_key_column)
