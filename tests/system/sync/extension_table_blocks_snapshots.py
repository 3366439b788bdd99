#!/usr/bin/env python3
"""P7: a depot has a local virtual table whose module only its application has. A device must still join."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario


def join_depot_with_extension_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);")
    # The sqlite3 shell has the zipfile module built in. It stands for any loadable extension.
    module = "fts5(note)" if is_control else f"zipfile('{fleet.root}/photos.zip')"
    subprocess.run(
        [
            "sqlite3",
            "-cmd",
            ".timeout 60000",
            fleet.root / "hq/data.db",
            f"CREATE VIRTUAL TABLE local_photos USING {module}",
        ],
        check=True,
    )
    credentials = fleet.root / "a.credentials"
    fleet.run_command(
        "enroll",
        HEADQUARTERS,
        "--name",
        "a",
        "--role",
        "device",
        "--depot",
        fleet.addresses[HEADQUARTERS],
        "--output",
        credentials,
    )
    result = fleet.run_command("join", "a", "--credentials", credentials, expected_code=None)
    print(fleet.get_status(HEADQUARTERS))
    check_equal(result.returncode, 0, f"exit code of join ({result.stderr})")


run_scenario(join_depot_with_extension_table)
