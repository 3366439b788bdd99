#!/usr/bin/env python3
"""STATUS-7: the admin page must not say "healthy" about a violated constraint while its first scan is running."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.admin_page import PART_SCHEMA_SQL, AdminServer, create_unique_violation, start_browser
from fleet import Fleet, check_true, run_scenario
from support.clocks import stop_server
from support.page_writer import format_series

SLOW_SCHEMA_SQL = "CREATE TABLE sample(id INTEGER PRIMARY KEY, size INTEGER CHECK (hex(zeroblob(size)) <> 'x'));"


def open_page_during_scan(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SLOW_SCHEMA_SQL + PART_SCHEMA_SQL)
    fleet.add_devices("a")
    create_unique_violation(fleet)
    stop_server(fleet, "hq")
    if not is_control:  # The trigger: the scan takes seconds, as with millions of rows.
        fleet.execute_sql("hq", f"{format_series(400)} INSERT INTO sample SELECT i, 10000000 FROM series")
    with start_browser(fleet) as browser:
        browser.load_page(AdminServer(fleet))
        state, summary = browser.evaluate_script(
            "['readiness', 'violation-summary'].map(id => document.getElementById(id).textContent)"
        )
    check_true(state != "healthy", f"the page has state={state!r} and violation summary={summary!r}")


run_scenario(open_page_during_scan)
