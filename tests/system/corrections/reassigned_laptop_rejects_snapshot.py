#!/usr/bin/env python3
"""P7, T2, D4: a laptop that needs a snapshot loads one once headquarters has corrected its late edit.

The laptop has an offline edit in northland, and stays offline for 40 days, so the log no longer reaches back to its
position. A corrected file is published. Trigger: its subscription is changed to southland. In the control it keeps
northland too.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import DAY_S, MachineClocks
from support.depot_links import query_log_total
from support.migrations import VERSION_QUERY, wait_for_corrections
from support.partitions import start_regional_fleet
from support.sync_processes import stop_server, try_sync

MIGRATION_SQL = "CREATE TABLE state(code TEXT PRIMARY KEY); INSERT INTO state SELECT DISTINCT state FROM job;"
PENDING_COUNT_QUERY = "SELECT pending_edit_count FROM syncline_status"


def reassign_laptop(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    clocks.report_synchronized_time("hq")
    start_regional_fleet(fleet, laptop="northland")
    fleet.run_command("join", "laptop", "--credentials", fleet.root / "laptop.credentials")
    clocks.execute_sql("laptop", "UPDATE job SET state = 'done'")
    clocks.execute_sql("hq", "INSERT INTO part VALUES (2, 'pump')")
    wait_until(lambda: fleet.query_rows("hq", PENDING_COUNT_QUERY) == [(0,)], "headquarters seals its edit")
    stop_server(fleet, "hq")
    clocks.advance_time(40 * DAY_S)
    fleet.start_server("hq")
    wait_until(lambda: query_log_total(fleet, "hq", "floor_offset") > 1, "headquarters truncates its log", 180)
    fleet.publish_migration(MIGRATION_SQL)
    fleet.run_command("subscribe", "hq", "laptop", "southland", *["northland"] * is_control)

    try_sync(fleet, "laptop")
    wait_for_corrections(fleet, "laptop")
    outcome = try_sync(fleet, "laptop").returncode, fleet.query_rows("laptop", VERSION_QUERY)
    check_equal(outcome, (0, [(2,)]), "exit code of sync and schema version of site=laptop")


run_scenario(reassign_laptop)
