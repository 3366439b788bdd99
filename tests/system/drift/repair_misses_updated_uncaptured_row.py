#!/usr/bin/env python3
"""OPS-11: repair --reference records a row inserted with triggers disabled, also after a captured UPDATE of it."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

SCHEMA = "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, state TEXT); INSERT INTO job VALUES ('j1', 'new');"


def repair_uncaptured_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a", "b")
    state = "open" if is_control else "imported"
    subprocess.run(
        ["sqlite3", "-bail", fleet.root / "a/data.db"],
        text=True,
        check=True,
        capture_output=True,
        input=f".dbconfig enable_trigger off\nINSERT INTO job VALUES ('j2', '{state}');",
    )
    fleet.execute_sql("a", "UPDATE job SET state = 'open' WHERE state = 'imported'")
    fleet.run_command("sync", "a", expected_code=None)
    fleet.sync_device("b")
    result = fleet.run_command("repair", "a", "--reference", fleet.root / "b/data.db", expected_code=None)
    sync_code = fleet.run_command("sync", "a", expected_code=None).returncode
    fleet.sync_device("b")
    for site in ("a", "b") if result.returncode == 0 else ("a",):
        check_equal(
            fleet.query_rows(site, "SELECT * FROM job ORDER BY id"),
            [("j1", "new"), ("j2", "open")],
            f"{site} after repair printed {result.stdout.strip()!r} and sync exited with {sync_code}",
        )


run_scenario(repair_uncaptured_row)
