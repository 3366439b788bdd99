#!/usr/bin/env python3
"""SCHEMA-2: a joined site shows a schema version only together with the rows of its migration.

Trigger: the snapshot comes from a pinned laptop that received the migration after a partition of 12 days, when its
horizon had passed the publication. The control omits those days.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, get_free_address, run_scenario, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks, collect_row_clocks, run_sync, stop_server

DEPOTS = ["d1", "d2"]
ROW_COUNT_SQL = "SELECT count(*) FROM job WHERE id = 3"


def join_from_collected_snapshot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    for depot in DEPOTS:
        fleet.join_site(depot, "depot")
        fleet.addresses[depot] = get_free_address()
    fleet.add_devices("a")
    fleet.publish_migration("INSERT INTO job VALUES (3, 'migration');")
    credentials_file, snapshot_file = fleet.root / "b.credentials", fleet.root / "a.snapshot"
    fleet.run_command(
        "enroll",
        "hq",
        "--name",
        "b",
        "--role",
        "device",
        "--depot",
        fleet.addresses["hq"],
        "--output",
        credentials_file,
    )
    stop_server(fleet, "hq")
    if not is_control:
        clocks.advance_time(12 * DAY_S)
    for depot in DEPOTS:
        fleet.start_server(depot)
    wait_until(
        lambda: not any([run_sync(fleet, "a", depot, expected_code=None)["exit_code"] for depot in DEPOTS]),
        "d1 and d2 connect to each other",
    )
    if not is_control:
        collect_row_clocks(clocks, "a", "d1")
    fleet.run_command("pin", "a", 1)
    fleet.start_server("hq")
    run_sync(fleet, "a", expected_code=None)
    fleet.run_command("snapshot", "a", snapshot_file)
    fleet.run_command("join", "b", "--credentials", credentials_file, "--snapshot", snapshot_file)
    status = fleet.get_status("b")
    if status["latest_schema_version"] != 2:
        raise SetupError(f"b has latest_schema_version={status['latest_schema_version']}")
    version = status["schema_version"]
    check_equal(fleet.query_rows("b", ROW_COUNT_SQL), [(version - 1,)], f"migration's rows at version {version}")


run_scenario(join_from_collected_snapshot)
