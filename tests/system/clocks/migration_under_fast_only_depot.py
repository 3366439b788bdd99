#!/usr/bin/env python3
"""B5, P5: an only depot whose uptime shows a step of two hours must publish no rows that are dated in the future."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import HOUR_S, JOB_SCHEMA_SQL, MachineClocks, run_sync
from fleet import Fleet, SetupError, check_equal, run_scenario, wait_until


def publish_under_fast_clock(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.sync_all()
    clocks.set_clock_error("hq", 0 if is_control else 2 * HOUR_S)  # The trigger.
    try:
        fleet.publish_migration("INSERT INTO job VALUES (3, 'new'); UPDATE job SET note = (SELECT max(id) FROM job);")
    except SetupError as error:
        if is_control:
            raise
        if "--assume-current" in str(error):  # The operator follows the advice. A refusal loses nothing.
            migrations_directory = fleet.root / "migrations"
            fleet.run_command("migrate", "hq", migrations_directory, "--yes", "--assume-current", expected_code=None)
    clocks.set_clock_error("hq", 0)
    fleet.sync_all()
    check_equal(fleet.get_status("a")["future_timestamp"], None, "future_timestamp of a")

    for site in "hq", "a":  # A pause of both machines has the same readings. The device confirms the new time.
        clocks.set_clock_error(site, 2 * HOUR_S)
    wait_until(lambda: run_sync(fleet, "a", expected_code=None)["exit_code"] == 0, "a syncs")
    fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", "--assume-current")
    check_equal(fleet.query_rows("hq", "SELECT count(*) FROM job"), [(3,)], "row count of hq")


run_scenario(publish_under_fast_clock)
