#!/usr/bin/env python3
"""OPS-9, P7: compare repairs one damaged byte in a row of six 30 MB values, and sync continues.

The control has the same damage, but each large value is in a row of its own.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario

COLUMN_COUNT = 6
STATE_SQL = "SELECT state FROM inspection WHERE id = 0"


def damage_state(fleet: Fleet, site: str) -> None:
    fleet.execute_sql(site, "PRAGMA wal_checkpoint(TRUNCATE)")
    with open(fleet.root / site / "data.db", "r+b") as database_file:
        content = database_file.read()
        database_file.seek(0)
        database_file.write(content.replace(b"state-approved-0", b"state-approved-1"))
    if fleet.query_rows(site, STATE_SQL) != [("state-approved-1",)]:
        raise SetupError(f"the column state of site={site} is not damaged")


def repair_large_row(fleet: Fleet, is_control: bool) -> None:
    columns = ", ".join(f"video{index} BLOB" for index in range(COLUMN_COUNT))
    fleet.start_headquarters(
        f"""CREATE TABLE inspection(id INTEGER PRIMARY KEY, state TEXT, {columns});
        INSERT INTO inspection(id, state) VALUES (0, 'state-approved-0')"""
    )
    fleet.add_devices("a")
    for index in range(COLUMN_COUNT):
        row_id = index + 1 if is_control else 0
        fleet.execute_sql(
            "a",
            f"""INSERT OR IGNORE INTO inspection(id) VALUES ({row_id});
            UPDATE inspection SET video{index} = zeroblob(30000000) WHERE id = {row_id}""",
        )
    fleet.sync_all()
    fleet.run_command("compare", "a")
    damage_state(fleet, "a")
    for command, *arguments in (["compare"], ["compare", "--keep", "depot"], ["sync"]):
        result = fleet.run_command(command, "a", *arguments, expected_code=None)
        print(command, *arguments, "exit", result.returncode, result.stderr)
    check_equal(
        (fleet.query_rows("a", STATE_SQL), result.returncode, fleet.servers["hq"].poll()),
        ([("state-approved-0",)], 0, None),
        "state at a, and the exit codes of sync and of the depot",
    )


run_scenario(repair_large_row)
