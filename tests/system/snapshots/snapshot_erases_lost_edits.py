#!/usr/bin/env python3
"""P1, OPS-5: a restored depot has lost an edit that one laptop has. That laptop's next sync must not erase it."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario, wait_until
from support.recovery import JOB_SQL, advance_clocks

PHOTO_SQL = "CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB); INSERT INTO photo VALUES (1, NULL);"


def append_log(fleet: Fleet, site: str, megabyte_count: int) -> None:
    """Grow the depot's log by `megabyte_count`, in batches of 5 MB that overwrite one value."""
    for _ in range(megabyte_count // 5):
        fleet.run_command("sql", site, "UPDATE photo SET content = randomblob(5000000)")
        if site != HEADQUARTERS:
            fleet.sync_device(site)


def sync_with_restored_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + PHOTO_SQL)
    fleet.add_devices("laptop")
    advance_clocks(fleet, "+12d")  # The fleet is older than a device's 10-day horizon.
    fleet.run_command("sql", "laptop", "UPDATE job SET state = 'open'")
    fleet.sync_all()
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup")

    fleet.run_command("sql", HEADQUARTERS, "INSERT INTO job VALUES (3, 'new', 30)")
    append_log(fleet, HEADQUARTERS, 75)  # A device deletes its log above 64 MiB.
    fleet.sync_all()
    advance_clocks(fleet, "+24d")
    fleet.run_command("sql", "laptop", "UPDATE job SET state = 'done' WHERE id = 1")
    fleet.sync_all()

    fleet.kill_server(HEADQUARTERS)
    shutil.rmtree(fleet.root / HEADQUARTERS)
    fleet.run_command("restore", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.start_server(HEADQUARTERS)
    fleet.join_site("other", "device")
    append_log(fleet, "other", 5 if is_control else 30)  # Above 16 MiB the depot can send a snapshot.
    result = fleet.run_command("sync", "laptop", expected_code=None)
    check_equal(
        fleet.query_rows("laptop", "SELECT id FROM job"),
        [(1,), (2,), (3,)],
        f"jobs after sync (exit {result.returncode}: {result.stdout} {result.stderr})",
    )
    check_equal((result.returncode, "syncline recover" in result.stderr), (1, True), f"report ({result.stderr})")

    fleet.run_command("snapshot", "laptop", fleet.root / "laptop.snapshot")
    fleet.run_command("recover", HEADQUARTERS, fleet.root / "laptop.snapshot")
    wait_until(
        lambda: all(
            fleet.run_command("sync", site, expected_code=None).returncode == 0
            and fleet.query_rows(site, "SELECT id FROM job") == [(1,), (2,), (3,)]
            for site in ("laptop", "other")
        ),
        "both laptops sync and have the recovered job",
        180,
    )


run_scenario(sync_with_restored_depot)
