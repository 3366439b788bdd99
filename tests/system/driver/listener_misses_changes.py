#!/usr/bin/env python3
"""CLIENT-9: onChange must report rows that a migration changes, and, with --replay, held edits that schemaVersion applies.

The control makes the same change as a plain edit.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.depot_links import poll_until
from support.java_clients import start_application
from fleet import Fleet, check_true, run_scenario, wait_until


def change_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 5), (2, 5)"
    )
    fleet.add_devices("a")
    with start_application(fleet, "a") as call_application:
        call_application("open", *([1] if "--replay" in sys.argv else []))
        call_application("startSync")
        if is_control:
            fleet.execute_sql("hq", "UPDATE job SET price = price * 100")
        elif "--replay" in sys.argv:
            fleet.publish_migration("ALTER TABLE job ADD note TEXT;")
            fleet.execute_sql("hq", "UPDATE job SET price = 500, note = 'n'")
            wait_until(lambda: fleet.get_status("a")["quarantined_edit_count"] == 2, "the edits are held")
            call_application("connect", "c", "?schemaVersion=2")
        else:
            fleet.publish_migration("UPDATE job SET price = price * 100;")
        wait_until(lambda: fleet.query_rows("a", "SELECT DISTINCT price FROM job") == [(500,)], "the rows change")
        events: list[str] = []

        def has_change_event() -> bool:
            events.append(call_application("takeEvents"))
            return "change job" in events[-1]

        is_reported = poll_until(has_change_event, 60)
        check_true(is_reported, f"every price changed from 5 to 500, and the listener got events={set(events)}")


run_scenario(change_rows)
