#!/usr/bin/env python3
"""STATUS-7: a CHECK that raises an error on one merged row must not hide a UNIQUE violation from the admin page."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.admin_page import PART_SCHEMA_SQL, AdminServer, create_unique_violation
from fleet import Fleet, check_true, run_scenario
from support.depot_links import poll_until, read_server_log

BALANCE_SCHEMA_SQL = """
CREATE TABLE balance(id INTEGER PRIMARY KEY, debit INTEGER, credit INTEGER, CHECK (abs(debit + credit) >= 0));
INSERT INTO balance VALUES (1, 0, 0);
"""


def fail_violation_scan(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(BALANCE_SCHEMA_SQL + PART_SCHEMA_SQL)
    fleet.add_devices("a")
    if not is_control:  # The trigger: abs() overflows on the merged sum of -2^63.
        fleet.execute_sql("hq", f"UPDATE balance SET debit = {-(2**62)}")
        fleet.execute_sql("a", f"UPDATE balance SET credit = {-(2**62)}")
    create_unique_violation(fleet)
    server = AdminServer(fleet)
    is_listed = poll_until(lambda: bool(server.fetch_report()["fleet_problems"]), timeout_s=15)
    failure_count = read_server_log(fleet, "hq").count("violation scan failed")
    check_true(is_listed, f"fleet_problems is empty after {failure_count} failed scans")


run_scenario(fail_violation_scan)
