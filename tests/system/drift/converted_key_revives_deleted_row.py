#!/usr/bin/env python3
"""A key that another column type has converted, such as '1067' of '01067', does not replicate (X6, M2).

Trigger: Ana's client changes the type of a TEXT key to INTEGER, and Ben deletes a row before Ana's repair. Ana writes
no row. In the control Ben deletes the row after the repair.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def delete_area(fleet: Fleet) -> None:
    fleet.execute_sql("ben", "DELETE FROM area WHERE zip = '01067'")
    fleet.sync_device("ben")


def convert_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE area(zip TEXT PRIMARY KEY NOT NULL, city TEXT);"
        "INSERT INTO area VALUES ('01067', 'Dresden'), ('04109', 'Leipzig'), ('10115', 'Berlin');"
    )
    fleet.add_devices("ana", "ben")
    fleet.execute_sql(
        "ana",
        """BEGIN; CREATE TABLE new_area(zip INTEGER PRIMARY KEY NOT NULL, city TEXT);
        INSERT INTO new_area SELECT * FROM area;
        PRAGMA legacy_alter_table = ON; DROP TABLE area; ALTER TABLE new_area RENAME TO area; COMMIT""",
    )
    if not is_control:
        delete_area(fleet)
    result = fleet.run_command("repair", "ana", expected_code=None)
    if is_control:
        delete_area(fleet)
    for site in "ana", "ben":
        fleet.sync_device(site)
    check_equal(
        fleet.query_rows("ben", "SELECT * FROM area ORDER BY zip"),
        [("04109", "Leipzig"), ("10115", "Berlin")],
        f"the areas at site=ben after repair's exit_code={result.returncode}, stdout={result.stdout!r}",
    )


run_scenario(convert_key)
