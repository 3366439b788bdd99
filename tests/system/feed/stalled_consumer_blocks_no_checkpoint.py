#!/usr/bin/env python3
"""A consumer that stops reading holds no transaction open, and gets every change once it continues.

Trigger: it stops within the first reload, which exceeds the pipe's buffer.
"""

import json
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario
from support.feeds import create_mirror
from support.sync_processes import JOB_SQL, format_series


def check_scenario(fleet: Fleet, is_control: bool) -> None:
    row_count = 3 if is_control else 20_000
    fleet.start_headquarters(JOB_SQL + format_series(row_count) + "REPLACE INTO job SELECT value, 'new', 0 FROM series")
    fleet.add_devices("van", "desk")
    mirror = create_mirror(fleet, "desk")
    reader = fleet.servers["reader"] = subprocess.Popen(
        [fleet.launcher, "feed", "read", fleet.root / "desk", "mirror", "--follow"],
        stdout=subprocess.PIPE,
        start_new_session=True,
    )
    mirror.apply_line(json.loads(reader.stdout.readline()))
    fleet.execute_sql("van", "UPDATE job SET price = id")  # The page writer merges it.
    fleet.sync_all()
    check_equal(fleet.query_rows("desk", "PRAGMA wal_checkpoint(TRUNCATE)"), [(0, 0, 0)], "the checkpoint's result")
    for line in map(json.loads, reader.stdout):
        mirror.apply_line(line)
        if line["operation"] == "commit" and all(row["price"] for row in mirror.rows_by_table["job"].values()):
            break
    mirror.check_tables("job")

    reader.stdout.close()
    fleet.execute_sql("desk", "DELETE FROM job WHERE id = 1")
    check_true(reader.wait(60) != 0, "the reader fails once its consumer has closed the pipe")
    check_equal([path.name for path in (fleet.root / "desk").glob("feed*")], [], "temporary files")


run_scenario(check_scenario)
