#!/usr/bin/env python3
"""OPS-5, B7: the memory of `recover` must not grow with the number of held batches in the snapshot.

A sixteenth of the default heap stands for sixteen times the batches. WriteBatches.java encodes them, because
sealing takes minutes.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import write_batches
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL


def recover_with_held_batches(fleet: Fleet, is_control: bool) -> None:
    batch_count = 10_000 if is_control else 200_000
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("author", "source", "target")
    for site in "source", "target":
        fleet.run_command("pin", site, 1)
    fleet.publish_migration("CREATE TABLE visit(id INTEGER PRIMARY KEY);")
    fleet.sync_all()
    write_batches(fleet, "author", "source", "merge", batch_count)
    fleet.run_command("snapshot", "source", fleet.root / "source.snapshot")
    fleet.environment = os.environ | {"JAVA_OPTS": "-Xmx32m -Xmn4m"}
    result = fleet.run_command("recover", "target", fleet.root / "source.snapshot", expected_code=None)
    check_equal(result.returncode, 0, f"exit code of recover with batch_count={batch_count} ({result.stderr})")
    check_equal(fleet.get_status("target")["quarantined_edit_count"], batch_count, "held edits of target")


run_scenario(recover_with_held_batches)
