#!/usr/bin/env python3
"""B8: the memory for restoring row clocks must not grow with the number of late batches.

Trigger: 200,000 held batches are older than the reader's horizon. A sixteenth of the default heap stands for sixteen
times the batches. The control has 1,000. WriteBatches.java encodes them, because sealing takes minutes.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks, collect_row_clocks
from support.row_history import write_batches


def merge_late_batches(fleet: Fleet, is_control: bool) -> None:
    batch_count = 1_000 if is_control else 200_000
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(f"{JOB_SCHEMA_SQL} CREATE TABLE visit(id INTEGER PRIMARY KEY);")
    fleet.add_devices("author", "reader")
    clocks.advance_time(21 * DAY_S)
    fleet.sync_device("reader")
    collect_row_clocks(clocks, "reader")
    write_batches(fleet, "author", "reader", "merge", batch_count)
    if fleet.query_rows("reader", "SELECT count(*) FROM visit") != [(0,)]:
        raise SetupError("site=reader has not held the late batches")
    os.environ["JAVA_OPTS"] = "-Xms32m -Xmx32m -Xmn4m -XX:+ExitOnOutOfMemoryError"
    # Headquarters lacks these rows, so sync can exit with a warning about the difference.
    result = fleet.run_command("sync", "reader", expected_code=None)
    check_equal(
        fleet.query_rows("reader", "SELECT count(*) FROM visit"),
        [(batch_count,)],
        f"rows of site=reader ({(result.stdout + result.stderr)[-200:].strip()})",
    )


run_scenario(merge_late_batches)
