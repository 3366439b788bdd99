#!/usr/bin/env python3
"""P7: a laptop merges a concurrent edit of a small column in a row of seventeen 30 MB values.

In the control, only headquarters edits the row.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, PromiseViolation, check_equal, run_scenario

COLUMN_COUNT = 17
SYNC_TIMEOUT_S = 60


def merge_concurrent_edit(fleet: Fleet, is_control: bool) -> None:
    columns = ", ".join(f"video{index} BLOB" for index in range(COLUMN_COUNT))
    values = ", ".join(["zeroblob(30000000)"] * COLUMN_COUNT)
    fleet.start_headquarters(
        f"""CREATE TABLE inspection(id INTEGER PRIMARY KEY, state TEXT, {columns});
        INSERT INTO inspection VALUES (1, 'new', {values})"""
    )
    (fleet.root / "base.db").unlink()
    fleet.add_devices("a")
    if not is_control:
        fleet.execute_sql("a", "UPDATE inspection SET state = 'earlier'")
    fleet.execute_sql(HEADQUARTERS, "UPDATE inspection SET state = 'later'")
    try:
        command = [fleet.launcher, "sync", fleet.root / "a"]
        result = subprocess.run(command, stdin=subprocess.DEVNULL, timeout=SYNC_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        raise PromiseViolation(f"sync did not exit within {SYNC_TIMEOUT_S} s") from None
    check_equal(result.returncode, 0, "exit code of sync")
    fleet.check_all_devices("SELECT state FROM inspection", [("later",)])


run_scenario(merge_concurrent_edit)
