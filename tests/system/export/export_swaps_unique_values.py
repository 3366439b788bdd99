#!/usr/bin/env python3
"""OPS-12: the script of 'export --unreplicated' must run on a site that has the rows that its author started from.

Trigger: one sealed batch frees a UNIQUE value, gives it to another row, and gives the first row a new one.
The control exports the same edits unsealed.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import run_sql_file


def replay_exported_edits(
    fleet: Fleet,
    is_control: bool,
    assignment_sql: str = "slot = 'B'",
    expected_row: tuple[object, ...] = (1, "B", None),
) -> None:
    fleet.start_headquarters(
        "CREATE TABLE meter(id INTEGER PRIMARY KEY, slot TEXT UNIQUE, note TEXT);"
        "INSERT INTO meter VALUES (1, 'A', NULL);"
    )
    fleet.join_site("old", "device")
    fleet.add_devices("new")
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.execute_sql("old", "UPDATE meter SET slot = NULL WHERE id = 1")
    fleet.execute_sql("old", "INSERT INTO meter VALUES (2, 'A', NULL)")
    fleet.execute_sql("old", f"UPDATE meter SET {assignment_sql} WHERE id = 1")
    if not is_control:
        fleet.sync_device("old")
    fleet.kill_server(HEADQUARTERS)
    shutil.rmtree(fleet.root / HEADQUARTERS)
    fleet.run_command("restore", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.run_command("revoke", HEADQUARTERS, "old")
    fleet.run_command("export", "old", fleet.root / "unsent.sql", "--unreplicated")
    check_equal(run_sql_file(fleet, "new", fleet.root / "unsent.sql").stderr, "", "errors of the script")
    fleet.check_all_devices("SELECT * FROM meter ORDER BY id", [expected_row, (2, "A", None)])


if __name__ == "__main__":
    run_scenario(replay_exported_edits)
