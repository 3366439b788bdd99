#!/usr/bin/env python3
"""SCHEMA-2, P4, P6: a restored site shows a schema version only together with the rows of its migration.

Trigger: the backup's horizon has passed the migration, which the laptop received after a partition of 12 days. The
replaced file has applied it, and has an unsent transaction that updates its row. The control omits those days.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, get_free_address, run_scenario, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks, collect_row_clocks, run_sync, stop_server

DEPOTS = ["d1", "d2"]


def restore_collected_backup(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    for depot in DEPOTS:
        fleet.addresses[depot] = get_free_address()
        fleet.join_site(depot, "depot")
    fleet.sync_device("a")
    fleet.publish_migration("INSERT INTO job VALUES (3, 'migration');")
    stop_server(fleet, "hq")
    clocks.advance_time(0 if is_control else 12 * DAY_S)
    for depot in DEPOTS:
        fleet.start_server(depot)
    wait_until(
        lambda: not any([run_sync(fleet, "a", depot, expected_code=None)["exit_code"] for depot in DEPOTS]),
        "d1 and d2 connect to each other",
    )
    if not is_control:
        collect_row_clocks(clocks, "a", "d1")
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    fleet.start_server("hq")
    wait_until(
        lambda: run_sync(fleet, "a", expected_code=None)["exit_code"] == 0
        and fleet.get_status("a")["schema_version"] == 2,
        "a syncs with hq and migrates",
    )
    clocks.execute_sql("a", "UPDATE job SET note = 'unsent' WHERE id IN (1, 3)")
    fleet.run_command("restore", "a", fleet.root / "a.backup")
    version = fleet.get_status("a")["schema_version"]
    expected_rows = [(1, "unsent"), (3, "unsent")] if version == 2 else [(1, "new")]
    rows = fleet.query_rows("a", "SELECT * FROM job WHERE id IN (1, 3)")
    check_equal(rows, expected_rows, f"rows at version {version}")


run_scenario(restore_collected_backup)
