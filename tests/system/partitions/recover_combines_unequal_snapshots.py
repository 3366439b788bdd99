#!/usr/bin/env python3
"""X3, X4, P2: `recover` builds the only depot's data.db from snapshots with different versions, horizons and edits.

No laptop holds westland. The control gives the last laptop all partitions.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until
from support.clocks import FaketimeClocks
from support.partitions import start_regional_fleet
from support.sync_processes import corrupt_table, stop_server, try_sync

DAY_S = 86_400
JOB_ROWS = [("eastland", 1, "east", 7), ("northland", 1, "unsent", 7), ("northland", 2, "same", 7)]
JOB_ROWS += [("southland", 2, "same", 7), ("southland", 3, "unsent", 7)]


def recover_from_unequal_snapshots(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, north="northland eastland", south="southland eastland")
    subprocess.run([fleet.launcher, "partition", "add", fleet.root / "hq", "westland"], check=True)
    if is_control:
        fleet.run_command("subscribe", "hq", "south", "--all")
    fleet.devices = ["north", "south"]
    for site in fleet.devices:
        fleet.run_command("join", site, "--credentials", fleet.root / f"{site}.credentials")
    fleet.publish_migration("CREATE UNIQUE INDEX job_state ON job(state) WHERE id = 2")
    fleet.execute_sql("north", "UPDATE part SET name = 'old'; INSERT INTO job VALUES ('northland', 2, 'same')")
    fleet.execute_sql("south", "DELETE FROM job WHERE region = 'southland'")
    fleet.execute_sql("south", "INSERT INTO job VALUES ('southland', 2, 'same')")
    fleet.sync_all()
    fleet.execute_sql("south", "UPDATE part SET name = 'new'; UPDATE job SET state = 'east' WHERE region = 'eastland'")
    fleet.publish_migration("ALTER TABLE job ADD price INTEGER DEFAULT 7")
    fleet.sync_device("south")
    clocks = FaketimeClocks(fleet)
    clocks.advance_time(12 * DAY_S)
    clocks.execute_sql("south", "INSERT INTO part VALUES (2, 'pipe')")
    fleet.sync_device("south")
    fleet.sync_device("south")
    check_true(
        fleet.query_rows("south", "SELECT 1 FROM _syncline_meta WHERE name = 'collected_clock' AND value"), "horizon"
    )
    stop_server(fleet, "hq")
    clocks.execute_sql(
        "north",
        "UPDATE job SET state = 'unsent' WHERE region = 'northland' AND id = 1; INSERT INTO part VALUES (3, 'seal')",
    )
    clocks.execute_sql("south", "INSERT INTO job VALUES ('southland', 3, 'unsent', 7)")
    corrupt_table(fleet, "hq", "part")
    for site in fleet.devices:
        fleet.run_command("snapshot", site, fleet.root / f"{site}.snapshot")
        result = fleet.run_command("recover", "hq", fleet.root / f"{site}.snapshot")
    if not is_control:
        check_true("[westland]" in result.stdout, f"recover names the missing partition: {result.stdout}")
        check_true((fleet.root / "hq/data.db.corrupt").exists(), "data.db is not replaced without westland")
        result = fleet.run_command("recover", "hq", fleet.root / "south.snapshot", "--allow-missing-partitions")
        check_true("[westland]" in result.stderr, f"recover names the abandoned partition: {result.stderr}")
    check_equal(fleet.query_rows("hq", "SELECT * FROM job ORDER BY 1, 2"), JOB_ROWS, "jobs of hq")
    check_true(not (fleet.root / "hq/snapshots/partial").exists(), "the stored snapshots are deleted")
    fleet.start_server("hq")
    clocks.execute_sql("south", "UPDATE job SET price = 8 WHERE region = 'eastland'")
    # The edits of north precede the horizon of south, so the runbook's "Headquarters has lost old timestamps" applies.
    fleet.sync_device("north")
    fleet.run_command("snapshot", "north", fleet.root / "north.snapshot")
    fleet.run_command("recover", "hq", fleet.root / "north.snapshot")
    wait_until(lambda: try_sync(fleet, "south").returncode == 0, "south syncs")
    fleet.sync_all()
    for site in ["hq", *fleet.devices]:
        check_equal(
            fleet.query_rows(site, "SELECT name FROM part ORDER BY id"),
            [("new",), ("pipe",), ("seal",)],
            f"parts of {site}",
        )
        check_equal(
            fleet.query_rows(site, "SELECT price FROM job WHERE region = 'eastland'"), [(8,)], f"price at {site}"
        )
    for site in fleet.devices:
        fleet.run_command("digest", site, "--depot", fleet.addresses["hq"])


run_scenario(recover_from_unequal_snapshots)
