#!/usr/bin/env python3
"""P11, R2: only a value that reaches headquarters after its column's drop is listed as `dropped`.

The depot `north` accepts a laptop's edit and dies before it passes it on. The laptop pushes it again to headquarters, and goes on
working. Headquarters, which has the value, drops the column. Then north returns with its copy of the edit.
In the control north passes the edit on before it dies. The fleet has no partitions, and all settings are the defaults.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL, FaketimeClocks, run_sync, start_watch, stop_server
from support.depot_links import wait_for_depot_links

COMMIT_COUNT = 70


def return_with_duplicate(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL + "ALTER TABLE job ADD fax TEXT;")
    for site in "north", "south", "east":
        fleet.add_depot(site)
    fleet.add_devices("laptop")
    wait_for_depot_links(fleet)
    fleet.sync_device("laptop", "north")
    stopped_sites = [] if is_control else ["hq", "south", "east"]
    for site in stopped_sites:
        stop_server(fleet, site)
    fleet.execute_sql("laptop", "UPDATE job SET fax = '555' WHERE id = 1")
    run_sync(fleet, "laptop", "north", expected_code=0 if is_control else 5)
    fleet.kill_server("north")
    for site in stopped_sites:
        fleet.start_server(site)
    fleet.sync_device("laptop")
    wait_until(lambda: fleet.query_rows("hq", "SELECT fax FROM job WHERE id = 1") == [("555",)], "hq shows the value")
    start_watch(FaketimeClocks(fleet), "laptop")
    for job_id in range(3, 3 + COMMIT_COUNT):
        fleet.execute_sql("laptop", f"INSERT INTO job(id, note) VALUES ({job_id}, 'done')")
        wait_until(
            lambda: fleet.query_rows("hq", "SELECT max(id) FROM job") == [(job_id,)], f"hq shows job_id={job_id}"
        )
    stop_server(fleet, "laptop")
    fleet.publish_migration("ALTER TABLE job DROP fax;")
    fleet.start_server("north")
    fleet.execute_sql("north", "UPDATE job SET note = 'north' WHERE id = 2")
    wait_until(
        lambda: fleet.query_rows("hq", "SELECT note FROM job WHERE id = 2") == [("north",)], "north has returned"
    )
    fleet.sync_all()
    check_equal(fleet.get_status("hq")["dropped_value_count"], 0, "the dropped_value_count of hq")


run_scenario(return_with_duplicate)
