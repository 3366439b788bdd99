#!/usr/bin/env python3
"""B2, P2: a STORED column whose value an affinity converts is refused, or equal on all sites.

The control uses values on which the SQLite versions agree. Python's sqlite3 module must use SQLite 3.40.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario
from support.migrations import write_migration

# The input's type, the generated column, the trigger's value and the control's value.
CASES = {
    "real_affinity": ("TEXT", "REAL AS (substr(input, 1, instr(input, ',') - 1))", "1.13374838,103.8", "1.5,103.8"),
    "numeric_affinity": ("TEXT", "DECIMAL(10, 8) AS (replace(input, ',', '.'))", "1,13374838", "1,5"),
    "text_comparison": ("TEXT", "INTEGER AS (input = id * 0.1 * 3)", "0.3", "0.5"),
}


def compare_generated_values(fleet: Fleet, is_control: bool, cases: dict = CASES) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    inserts = {}
    for table, (input_type, column, value, control_value) in cases.items():
        write_migration(
            fleet,
            f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, input {input_type}, output {column} STORED);",
        )
        result = fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)
        if result.returncode == 0:
            inserts[table] = control_value if is_control else value
        elif "Fix:" in result.stderr:
            fleet.schema_version -= 1  # A refusal with a fix keeps the promise; the next file replaces this one.
        else:
            raise SetupError(f"migrate exited with {result.returncode}: {result.stderr}")
    fleet.add_devices("a")
    with fleet.open_database("a") as connection:
        for table, value in inserts.items():
            connection.execute(f"INSERT INTO {table} VALUES (1, ?)", (value,))
    fleet.sync_all()
    author_rows, headquarters_rows = (
        {table: fleet.query_rows(site, f"SELECT output FROM {table}") for table in inserts} for site in ("a", "hq")
    )
    check_equal(headquarters_rows, author_rows, "hq's generated values, compared with their author's")


if __name__ == "__main__":
    run_scenario(compare_generated_values)
