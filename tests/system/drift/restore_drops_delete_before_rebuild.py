#!/usr/bin/env python3
"""`restore` over a site keeps its unsent edits, and sends them (X2, B1).

Trigger: Ana deletes one of three lines. A client with foreign keys off then rebuilds the parent and the child table,
so nothing cascades, and two lines still refer to their job. In the control it rebuilds only the parent.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

COLUMNS_BY_TABLE = {
    "job": "(id INTEGER PRIMARY KEY, note TEXT)",
    "line": "(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job ON DELETE CASCADE)",
}


def delete_before_rebuild(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "".join(f"CREATE TABLE {table}{columns};" for table, columns in COLUMNS_BY_TABLE.items())
        + "INSERT INTO job VALUES (1, 'new'); INSERT INTO line VALUES (1, 1), (2, 1), (3, 1);"
    )
    fleet.add_devices("ana", "ben")
    fleet.run_command("backup", "ana", fleet.root / "ana.backup")
    fleet.execute_sql("ana", "DELETE FROM line WHERE id = 2")
    for table in ["job"] if is_control else COLUMNS_BY_TABLE:
        fleet.execute_sql(
            "ana",
            f"""BEGIN; CREATE TABLE copy{COLUMNS_BY_TABLE[table]}; INSERT INTO copy SELECT * FROM {table};
            PRAGMA legacy_alter_table = ON; DROP TABLE {table}; ALTER TABLE copy RENAME TO {table}; COMMIT""",
        )
    result = fleet.run_command("restore", "ana", fleet.root / "ana.backup", expected_code=None)
    for site in "ana", "ben":
        fleet.run_command("sync", site, expected_code=None)
    check_equal(
        fleet.query_rows("ben", "SELECT id FROM line"),
        [(1,), (3,)],
        f"the lines at site=ben after exit_code={result.returncode}, output={result.stdout + result.stderr!r}",
    )


run_scenario(delete_before_rebuild)
