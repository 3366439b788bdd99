#!/usr/bin/env python3
"""P7: a laptop adds 30 MB videos to a row that headquarters has deleted. The depot must keep serving.

In the control, headquarters deletes another row.
"""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

COLUMN_COUNT = int(os.getenv("COLUMN_COUNT", "4"))


def update_deleted_row(fleet: Fleet, is_control: bool) -> None:
    columns = ", ".join(f"video{index} BLOB" for index in range(COLUMN_COUNT))
    fleet.start_headquarters(
        f"CREATE TABLE inspection(id INTEGER PRIMARY KEY, {columns}); INSERT INTO inspection(id) VALUES (1), (2)"
    )
    fleet.add_devices("a")
    fleet.execute_sql(HEADQUARTERS, f"DELETE FROM inspection WHERE id = {2 if is_control else 1}")
    for index in range(COLUMN_COUNT):
        fleet.execute_sql("a", f"UPDATE inspection SET video{index} = zeroblob(30000000) WHERE id = 1")
    server_exit_codes = []
    for _ in range(2):
        result = fleet.run_command("sync", "a", expected_code=None)
        print("sync exit", result.returncode, result.stderr)
        with contextlib.suppress(subprocess.TimeoutExpired):
            server_exit_codes.append(fleet.servers[HEADQUARTERS].wait(8))
            fleet.start_server(HEADQUARTERS)
    print((fleet.root / "hq.log").read_text())
    check_equal((server_exit_codes, result.returncode), ([], 0), "exit codes of the depot, and of the last sync")
    fleet.check_all_devices("SELECT id FROM inspection", [(1 if is_control else 2,)])


run_scenario(update_deleted_row)
