#!/usr/bin/env python3
"""P9, COLLECT-2: a round that cannot fetch the row clocks of a late edit fails, also after startSync()."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, stop_server, try_sync
from fleet import Fleet, check_true, get_class_path, get_skewed_environment, run_scenario, wait_until
from support.depot_links import wait_for_depot_links


def sync_without_history(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    for depot in "north", "south":
        fleet.add_depot(depot)
    fleet.add_devices("reader", "late")
    wait_for_depot_links(fleet)
    fleet.sync_all()
    fleet.run_command("sql", "late", "UPDATE job SET state = 'late' WHERE id = 1")
    for depot in "hq", "north", "south":
        stop_server(fleet, depot)
    fleet.environment = get_skewed_environment("+21d") | {
        "JAVA_TOOL_OPTIONS": f"-Dsyncline.history.depotMillis={12 * 86_400_000}"
    }
    for depot in "hq", "north", "south":
        fleet.start_server(depot)
    fleet.run_command("sql", "reader", "INSERT INTO job VALUES (3, 'new', 30)")
    wait_until(
        lambda: try_sync(fleet, "reader").returncode == 0
        and all(fleet.get_status(site)["collected_before_time"] for site in ("reader", "north", "south")),
        "the reader and both depots collect row clocks",
        120,
    )
    stop_server(fleet, "hq")
    try_sync(fleet, "late", "north")

    output = subprocess.run(
        [
            "java",
            "-cp",
            get_class_path(fleet.launcher),
            Path(__file__).resolve().parents[1] / "support/programs/SyncOnce.java",
            fleet.root / "reader",
            str(not is_control),
        ],  # The trigger: startSync() precedes syncOnce().
        env=fleet.environment,
        stdout=subprocess.PIPE,
        text=True,
        check=True,
        timeout=120,
    ).stdout.strip()
    rows = fleet.query_rows("reader", "SELECT state FROM job WHERE id = 1")
    print(f"syncOnce(): {output}; status: {fleet.get_status('reader')}")
    check_true(
        output != "complete" or rows == [("late",)],
        f"syncOnce() succeeded with state={rows} and the quarantine "
        f"{fleet.query_rows('reader', 'SELECT reason, edit_count FROM syncline_quarantine')}",
    )


run_scenario(sync_without_history)
