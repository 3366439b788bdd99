#!/usr/bin/env python3
"""CLIENT-1: every supported SQLite agrees on the entries of an index, whatever values the rows have.

Each case has an index that `migrate` accepts, and a value that the versions evaluate differently. The control stores
values on which they agree. SQLITE_SHELLS can list further `sqlite3` programs; 3.42 to 3.46 misread the first case.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

SHELLS = ["sqlite3", *os.getenv("SQLITE_SHELLS", "").split()]
# The type of the column, the indexed expression, a portable value and a version-dependent one.
CASES = [
    ("TEXT", "v ->> '$.lat'", """'{"lat":34}'""", """'{"lat":34.819191}'"""),
    ("TEXT, lat AS (v ->> 'lat')", "lat", """'{"lat":34}'""", """'{"lat":34.819191}'"""),
    ("TEXT", "lower(v ->> 'a')", """'{"a":"B"}'""", """'{"a":0.30000000000000004}'"""),
    ("TEXT", "v ->> 'a'", """'{"a":1}'""", r"""'{"\u0061":1}'"""),
    ("INTEGER", "v || ''", "3", "1.0 / 3"),
    ("", "v * 2", "34", "'34.819191'"),
]


def run_shell(fleet: Fleet, shell: str, sql: str) -> None:
    result = subprocess.run(
        [shell, fleet.root / "a/data.db", f"{sql}; PRAGMA integrity_check"], capture_output=True, text=True
    )
    check_equal(result.stdout + result.stderr, "ok\n", f"output of {shell}")


def write_dependent_values(fleet: Fleet, is_control: bool) -> None:
    tables = {f"t{index}": case for index, case in enumerate(CASES)}
    fleet.start_headquarters(
        "".join(
            f"CREATE TABLE {name}(id INTEGER PRIMARY KEY, v {case[0]}); CREATE INDEX {name}_v ON {name}({case[1]});"
            for name, case in tables.items()
        )
    )
    fleet.add_devices("a")
    insert_sql = ";".join(
        f"INSERT INTO {name}(v) VALUES ({case[2 if is_control else 3]})" for name, case in tables.items()
    )
    for shell in SHELLS:
        run_shell(fleet, shell, insert_sql)
        fleet.run_command("backup", "a", fleet.root / "a.backup")
        fleet.run_command("sql", HEADQUARTERS, insert_sql)
        fleet.sync_all()
        run_shell(fleet, shell, ";".join(f"UPDATE {name} SET v = v" for name in tables))
    fleet.run_command("compare", "a")
    masked_count = sum("is masked" in warning for warning in fleet.get_status("a")["warnings"])
    check_equal(masked_count, 0 if is_control else len(CASES), "masked indexes in the warnings")


run_scenario(write_dependent_values)
