#!/usr/bin/env python3
"""OPS-9: `compare --keep depot` repairs a damaged 30 MB value in a row of two, and keeps the replaced value.

The control's values have 30 kB.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario

MARKER_SQL = "SELECT substr(report, 5001, 8) FROM inspection"


def repair_large_value(fleet: Fleet, is_control: bool) -> None:
    byte_count = 30_000 if is_control else 30_000_000
    fleet.start_headquarters(
        f"""CREATE TABLE inspection(id INTEGER PRIMARY KEY, report TEXT, video BLOB);
        INSERT INTO inspection
        VALUES (1, printf('%.5000cmarker-0%.{byte_count}c', 'x', 'x'), zeroblob({byte_count}))"""
    )
    fleet.add_devices("a")
    fleet.execute_sql("a", "PRAGMA wal_checkpoint(TRUNCATE)")
    database_file = fleet.root / "a" / "data.db"
    database_file.write_bytes(database_file.read_bytes().replace(b"marker-0", b"marker-1"))
    if fleet.query_rows("a", MARKER_SQL) != [("marker-1",)]:
        raise SetupError("the column report is not damaged")
    result = fleet.run_command("compare", "a", "--keep", "depot", expected_code=None)
    check_equal(fleet.query_rows("a", MARKER_SQL), [("marker-0",)], f"the marker ({result.stderr[-200:]})")
    check_equal(fleet.query_rows("a", "SELECT length(video) FROM inspection"), [(byte_count,)], "the other value")
    check_equal(
        fleet.query_rows("a", "SELECT instr(site_row, 'marker-1') > 0 FROM syncline_differences WHERE is_repaired"),
        [(1,)],
        "whether the replaced value is listed",
    )


run_scenario(repair_large_value)
