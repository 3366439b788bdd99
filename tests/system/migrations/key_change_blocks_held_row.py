#!/usr/bin/env python3
"""P1: after a migration recomputes its key, `compare --keep site` refuses to send a held row, and names the way to do it.

Only headquarters evaluates the new key, and it lacks the row. In the control the command precedes the migration.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import PART_KEY_CHANGE_SQL, migrate_held_row
from fleet import HEADQUARTERS, Fleet, check_equal, check_open_promise, run_scenario, wait_until

QUANTITY_SQL = "SELECT quantity FROM part WHERE id = 'VALVE-2'"


def restore_after_key_change(fleet: Fleet, is_control: bool) -> None:
    migrate_held_row(fleet, is_control, PART_KEY_CHANGE_SQL)
    if not is_control:
        result = fleet.run_command("compare", "a", "--keep", "site", expected_code=None)
        check_open_promise(result.returncode == 0, "compare --keep site cannot send the held row")
        names_remedy = "write the values that you need from the view syncline_differences" in result.stderr
        check_equal((result.returncode, names_remedy), (1, True), f"exit code and remedy ({result.stderr})")
        [(site_row,)] = fleet.query_rows(
            "a", "SELECT site_row FROM syncline_differences WHERE row_key LIKE '%valve-2%'"
        )
        [quantity] = re.findall(r'"quantity"\D*(\d+)', site_row)
        fleet.execute_sql("a", f"INSERT INTO part VALUES ('VALVE-2', {quantity})")
        fleet.run_command("compare", "a", "--keep", "depot")
    fleet.sync_device("a")
    fleet.check_all_devices(QUANTITY_SQL, [(5,)])
    wait_until(lambda: fleet.query_rows(HEADQUARTERS, QUANTITY_SQL) == [(5,)], "headquarters has the row")


run_scenario(restore_after_key_change)
