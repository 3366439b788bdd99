#!/usr/bin/env python3
"""P1, OPS-11: `repair` on a site that wrote nothing does not overwrite another site's edit, although its depot lags."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, stop_server, try_sync
from fleet import Fleet, run_scenario, wait_until

PRICE_SQL = "SELECT price FROM job WHERE id = 1"


def repair_from_lagging_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a", "b")
    fleet.sync_all()
    if not is_control:
        stop_server(fleet, "hq")  # The trigger: headquarters misses price = 11.
    fleet.execute_sql("b", "UPDATE job SET price = 11 WHERE id = 1")
    for site in "b", "a":
        try_sync(fleet, site, "north")
    stop_server(fleet, "north")
    if not is_control:
        fleet.start_server("hq")
    fleet.execute_sql("b", "UPDATE job SET price = 12 WHERE id = 1")

    # A database browser rebuilds the table with the same definition and rows.
    fleet.execute_sql(
        "a",
        """PRAGMA legacy_alter_table = ON;
                              CREATE TABLE new_job(id INTEGER PRIMARY KEY, state TEXT, price INTEGER);
                              INSERT INTO new_job SELECT * FROM job; DROP TABLE job; ALTER TABLE new_job RENAME TO job""",
    )
    result = fleet.run_command("repair", "a", expected_code=None)
    print(f"repair a: exit {result.returncode}: {result.stdout} {result.stderr}")
    fleet.start_server("north")
    wait_until(lambda: fleet.query_rows("hq", PRICE_SQL) == [(11,)], "headquarters catches up")
    fleet.run_command("repair", "a")
    for site in "b", "a", "b":
        try_sync(fleet, site)
    fleet.check_all_devices(PRICE_SQL, [(12,)])


run_scenario(repair_from_lagging_depot)
