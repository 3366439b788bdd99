#!/usr/bin/env python3
"""B8, G2: the memory for restoring row clocks must not grow with the number of late DELETEs.

Trigger: the deleted keys together exceed the reader's heap. The control has short keys.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks, collect_row_clocks
from support.large_data import format_series

ROW_COUNT = 18_000


def merge_late_deletes(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    key_sql = f"printf('%.*c%06d', {10 if is_control else 10_000}, 'k', i)"
    fleet.start_headquarters(
        f"{JOB_SCHEMA_SQL}; CREATE TABLE page(url TEXT PRIMARY KEY) WITHOUT ROWID;"
        f"{format_series(ROW_COUNT)} INSERT INTO page SELECT {key_sql} FROM series"
    )
    fleet.add_devices("late", "reader")
    clocks.execute_sql("late", "DELETE FROM page")
    clocks.advance_time(21 * DAY_S)
    fleet.sync_device("reader")
    collect_row_clocks(clocks, "reader")
    fleet.sync_device("late")
    os.environ["JAVA_OPTS"] = "-Xmx170m -Xmn12m"
    result = fleet.run_command("sync", "reader", expected_code=None)
    print(result.stdout, end="")
    check_equal(result.returncode, 0, f"exit code of sync ({result.stderr[-400:]})")
    check_equal(fleet.query_rows("reader", "SELECT count(*) FROM page"), [(0,)], "rows of site=reader")


run_scenario(merge_late_deletes)
