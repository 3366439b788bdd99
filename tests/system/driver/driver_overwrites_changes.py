#!/usr/bin/env python3
"""CLIENT-3: changes() must count the application's last statement. The control runs the script with plain SQLite."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, run_scenario


def record_change_counts(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 5), (2, 5);"
        "CREATE TABLE audit(id INTEGER PRIMARY KEY, row_count INT)"
    )
    fleet.add_devices("b", "a")
    script = "UPDATE job SET price = price + 1; INSERT INTO audit(row_count) VALUES (changes());" * 500
    if is_control:
        fleet.execute_sql("a", script)
    else:
        with start_application(fleet, "a") as call_application:
            call_application("connect", "c", "")
            call_application("execute", "c", script)
    fleet.sync_all()
    fleet.check_all_devices("SELECT row_count, count(*) FROM audit GROUP BY 1", [(2, 500)])


run_scenario(record_change_counts)
