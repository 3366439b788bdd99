#!/usr/bin/env python3
"""A missed write becomes an edit, and no site shows a part of it (X6, P6).

Trigger: Ben wrote one column of a row, and Ana merged that before she rebuilt the table in one transaction. She then
updates that column and another one in one statement. In the control Ana made the earlier write herself.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import run_repair

COLUMNS_SQL = "(id TEXT PRIMARY KEY NOT NULL, start_hour INTEGER, end_hour INTEGER, CHECK (start_hour < end_hour))"


def update_rebuilt_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(f"CREATE TABLE visit{COLUMNS_SQL}; INSERT INTO visit VALUES ('a', 8, 9), ('b', 8, 9);")
    fleet.add_devices("ana", "ben")
    fleet.execute_sql("ana" if is_control else "ben", "UPDATE visit SET end_hour = 10 WHERE id = 'a'")
    for site in "ben", "ana":
        fleet.sync_device(site)
    fleet.execute_sql(
        "ana",
        f"""BEGIN; CREATE TABLE new_visit{COLUMNS_SQL}; INSERT INTO new_visit SELECT * FROM visit;
        PRAGMA legacy_alter_table = ON; DROP TABLE visit; ALTER TABLE new_visit RENAME TO visit; COMMIT;
        UPDATE visit SET start_hour = 14, end_hour = 16 WHERE id = 'a'""",
    )
    result = run_repair(fleet, "ana", "the table can have been copied before")
    for site in "ana", "ben":
        fleet.sync_device(site)
    hours = fleet.query_rows("ben", "SELECT start_hour, end_hour FROM visit WHERE id = 'a'")
    if (result.returncode, hours) != (1, [(8, 10)]):  # A repair in doubt may undo the whole statement.
        check_equal(hours, [(14, 16)], f"the hours at site=ben after repair's exit_code={result.returncode}")


run_scenario(update_rebuilt_table)
