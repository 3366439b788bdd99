#!/usr/bin/env python3
"""CLIENT-5: an auto-commit INSERT of the driver does not deadlock with a blocking checkpoint on another connection.

The inserting connection has a TEMP table, and no sync runs.
The deadlock lasts for busyTimeout: 20 s here, and 600 s by default. The control uses plain sqlite-jdbc.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_true, get_class_path, run_scenario

BUSY_TIMEOUT_S = 20


def checkpoint_beside_inserts(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE visit(id INTEGER PRIMARY KEY, note TEXT);")
    fleet.add_devices("a")
    url = (
        f"jdbc:sqlite:{fleet.root}/a/data.db?busy_timeout="
        if is_control
        else f"jdbc:syncline:{fleet.root}/a?busyTimeout="
    )
    result = subprocess.run(
        [
            "java",
            "-cp",
            get_class_path(fleet.launcher),
            Path(__file__).resolve().parents[1] / "support/programs/CheckpointBesideInsert.java",
            f"{url}{BUSY_TIMEOUT_S * 1000}",
            "TRUNCATE",
        ],
        text=True,
        capture_output=True,
        timeout=110,
    )
    if result.returncode != 0:
        raise SetupError(result.stderr[-400:])
    longest_s = float(result.stdout)
    check_true(
        longest_s < BUSY_TIMEOUT_S * 0.9, f"an INSERT waited {longest_s:.1f} s, until the busy timeout. {result.stderr}"
    )


run_scenario(checkpoint_beside_inserts)
