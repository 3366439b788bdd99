#!/usr/bin/env python3
"""P7: no edit stops sync.

Trigger: one UPDATE OR IGNORE skips rows whose new values together exceed the heap. The control has short values.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def sync_ignored_updates(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE photo(id INTEGER PRIMARY KEY, title TEXT NOT NULL, content BLOB);"
        f"INSERT INTO photo SELECT value, 'old', NULL FROM json_each('{list(range(15_000))}')"
    )
    fleet.add_devices("laptop")
    fleet.execute_sql(
        "laptop",
        f"UPDATE OR IGNORE photo SET title = iif(id % 1000, NULL, 'new'), content = zeroblob({10 if is_control else 10_000})",
    )
    environment = os.environ | {"JAVA_OPTS": "-Xmx128m -Xmn12m"}
    command = ["timeout", "-s", "KILL", "45", fleet.launcher, "sync", fleet.root / "laptop"]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, env=environment)
    check_equal(result.returncode, 0, f"exit code of sync ({result.stderr})")
    fleet.add_devices("reader")
    fleet.sync_all()
    fleet.check_all_devices(
        "SELECT id, length(content) FROM photo WHERE title = 'new'",
        [(row_id, 10 if is_control else 10_000) for row_id in range(0, 15_000, 1000)],
    )


run_scenario(sync_ignored_updates)
