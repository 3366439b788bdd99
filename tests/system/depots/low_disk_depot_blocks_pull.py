#!/usr/bin/env python3
"""P1, P7: a laptop pulls from the log if its depot has space for edits, but not for a snapshot.

The depot has 30 MB free and a database of 40 MB. The control leaves enough space.
The script mounts a tmpfs in a mount namespace of its own, which needs root.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.depot_links import count_rows


def pull_from_depot_with_low_disk(fleet: Fleet, is_control: bool) -> None:
    directory = fleet.root / "hq"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", directory], check=True)
    try:
        fleet.start_headquarters("CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);")
        fleet.add_devices("a", "b")
        for row_count in (100, 400):
            fleet.execute_sql(
                "a",
                "".join(f"REPLACE INTO photo VALUES ({key}, randomblob(100000));" for key in range(1, row_count + 1)),
            )
            fleet.sync_device("a")
        wait_until(lambda: count_rows(fleet, "hq", "photo") == 400, "headquarters merges")
        fleet.kill_server("hq")
        fleet.run_command("fleet", "hq")  # Closing the databases deletes their WAL files.
        fleet.run_command("status", "hq")
        fleet.start_server("hq")
        if not is_control:
            disk = os.statvfs(directory)
            (directory / "filler").write_bytes(bytes(disk.f_bavail * disk.f_frsize - 30_000_000))
        results = [fleet.run_command("sync", "b", expected_code=None) for _ in range(3)]
        fleet.execute_sql("a", "UPDATE photo SET content = NULL WHERE id = 1")
        fleet.sync_device("a")  # The depot still accepts edits.
        check_true(
            count_rows(fleet, "b", "photo") == 400,
            f"no row after syncs with the exit codes {[result.returncode for result in results]}: "
            f"{results[-1].stderr[-300:]}",
        )
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
run_scenario(pull_from_depot_with_low_disk)
