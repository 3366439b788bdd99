#!/usr/bin/env python3
"""P7, P12, X4: headquarters corrects a late edit after `recover` has replaced its corrupt data.db.

Ben stays offline across a migration, and then adds a job. Trigger: the migration is 13 days old, so Ana, whose snapshot
replaces the file, has collected timestamps. In the control it is 2 days old. The script then follows the runbook's
"Headquarters has lost old timestamps" for each laptop.
"""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, SetupError, check_equal, run_scenario, wait_until
from support.clocks import DAY_S, FaketimeClocks
from support.migrations import VERSION_QUERY
from support.sync_processes import JOB_SQL, corrupt_table, stop_server, try_sync

MIGRATION_SQL = "CREATE TABLE cost(job_id INTEGER PRIMARY KEY, amount); INSERT INTO cost SELECT id, price FROM job;"
COST_QUERY = "SELECT amount FROM cost WHERE job_id = 3"


def recover_from_laptop(fleet: Fleet, site: str) -> None:
    fleet.run_command("snapshot", site, fleet.root / f"{site}.snapshot")
    result = fleet.run_command("recover", HEADQUARTERS, fleet.root / f"{site}.snapshot", expected_code=None)
    print(f"recover from {site=}: exit_code={result.returncode} {result.stderr}")


def recover_after_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana", "ben")
    fleet.sync_all()
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ana")
    clocks = FaketimeClocks(fleet)
    for day_count in 1 if is_control else 12, 1:
        clocks.advance_time(day_count * DAY_S)
        clocks.execute_sql("ana", f"UPDATE job SET state = 'day {day_count}' WHERE id = 1")
        fleet.sync_device("ana")
        fleet.sync_device("ana")
    stop_server(fleet, HEADQUARTERS)
    corrupt_table(fleet, HEADQUARTERS, "job")
    recover_from_laptop(fleet, "ana")
    fleet.start_server(HEADQUARTERS)
    clocks.execute_sql("ben", "INSERT INTO job VALUES (3, 'late', 30)")

    for site in "ben", "ana":
        try_sync(fleet, site)
        recover_from_laptop(fleet, site)
    with contextlib.suppress(SetupError):  # The check below reports a missing correction.
        wait_until(lambda: fleet.query_rows(HEADQUARTERS, COST_QUERY) != [], "hq has the correction", 15)
    exit_codes = [try_sync(fleet, site).returncode for site in fleet.devices]
    print(fleet.run_command("quarantine", HEADQUARTERS).stdout)
    check_equal(
        (fleet.query_rows(HEADQUARTERS, COST_QUERY), fleet.query_rows("ben", VERSION_QUERY), exit_codes),
        ([(30,)], [(2,)], [0, 0]),
        "the cost of the late job at site=hq, the schema version of site=ben, and the exit codes of sync",
    )


run_scenario(recover_after_migration)
