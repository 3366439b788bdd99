#!/usr/bin/env python3
"""P7: separate edits, each within the 32 MiB limit, make one row large. The depot must keep serving."""

import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario

COLUMN_COUNT = 6
VALUE_BYTES = 30_000_000


def write_large_row(fleet: Fleet, is_control: bool) -> None:
    columns = ", ".join(f"video{index} BLOB" for index in range(COLUMN_COUNT))
    fleet.start_headquarters(f"CREATE TABLE inspection(id INTEGER PRIMARY KEY, {columns});")
    fleet.add_devices("a")
    for index in range(COLUMN_COUNT):
        row_id = index if is_control else 0  # The trigger: all values are in one row.
        try:
            fleet.execute_sql(
                "a",
                f"""INSERT OR IGNORE INTO inspection(id) VALUES ({row_id});
                UPDATE inspection SET video{index} = zeroblob({VALUE_BYTES}) WHERE id = {row_id}""",
            )
        except sqlite3.IntegrityError:
            return  # A refused write loses nothing.
    for command in ("sync", "compare"):
        result = fleet.run_command(command, "a", expected_code=None)
        print(command, "exit", result.returncode, result.stderr)
    exit_codes = []
    for _ in range(2):  # A restart after a kill makes the depot's comparison due at once.
        fleet.kill_server(HEADQUARTERS)
        fleet.start_server(HEADQUARTERS)
        try:
            exit_codes.append(fleet.servers[HEADQUARTERS].wait(20))
        except subprocess.TimeoutExpired:
            pass
    print((fleet.root / "hq.log").read_text())
    check_equal(
        (exit_codes, result.returncode), ([], 0), f"exit codes of the restarted depot, and of compare ({result.stderr})"
    )


run_scenario(write_large_row)
