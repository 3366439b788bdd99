#!/usr/bin/env python3
"""P9: headquarters lists a late value of a dropped column, also if it receives that edit in a snapshot.

A pinned depot merges the edit before it applies the drop.
Trigger: that depot loses log.db while headquarters is stopped. In the control it keeps its log.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import ISOLATED_EXIT_CODE, Fleet, check_equal, run_scenario, wait_until
from support.migrations import list_dropped_values
from support.recovery import stop_server

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours); INSERT INTO job VALUES (1, 'new', 0);"
EXPECTED_VALUES = [{"hours": 8}]


def list_values(fleet: Fleet, site: str) -> list[object]:
    return [entry["values"] for entry in list_dropped_values(fleet, site)]


def wait_for_row(fleet: Fleet, site: str, row: tuple[object, ...]) -> None:
    wait_until(lambda: fleet.query_rows(site, "SELECT * FROM job") == [row], f"site={site} shows row={row}", 120)


def receive_late_value(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "UPDATE job SET state = 'done', hours = 8")
    fleet.run_command("pin", "north", "1")
    fleet.publish_migration("ALTER TABLE job DROP hours;")
    wait_until(lambda: fleet.get_status("north")["latest_schema_version"] == 2, "north receives the migration")
    stop_server(fleet, "hq")
    fleet.run_command("sync", "laptop", "--depot", fleet.addresses["north"], expected_code=ISOLATED_EXIT_CODE)
    wait_for_row(fleet, "north", (1, "done", 8))
    fleet.run_command("unpin", "north")
    wait_for_row(fleet, "north", (1, "done"))
    if not is_control:
        stop_server(fleet, "north")
        for log_file in (fleet.root / "north").glob("log.db*"):
            log_file.unlink()
        fleet.start_server("north")
    fleet.start_server("hq")
    wait_for_row(fleet, "hq", (1, "done"))
    fleet.sync_device("laptop")

    check_equal(list_values(fleet, "laptop"), EXPECTED_VALUES, "dropped values at site=laptop")
    check_equal(list_values(fleet, "hq"), EXPECTED_VALUES, "dropped values at site=hq")


run_scenario(receive_late_value)
