#!/usr/bin/env python3
"""CLIENT-9: ChangeSet.findKeys must give a changed row's values in the order of its primary key, or no keys.

Trigger: a rebuild reorders the key's columns. In the control the table has that order from version 1.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.java_clients import start_application
from fleet import Fleet, check_true, run_scenario, wait_until

COLUMNS_SQL = "invoice_id INT, position INT, cents INT"


def read_changed_keys(fleet: Fleet, is_control: bool) -> None:
    initial_key = "invoice_id, position" if is_control else "position, invoice_id"
    fleet.start_headquarters(
        f"CREATE TABLE line({COLUMNS_SQL}, PRIMARY KEY({initial_key})); INSERT INTO line VALUES (1, 2, 0), (2, 1, 0)"
    )
    fleet.publish_migration(
        f"CREATE TABLE new_line({COLUMNS_SQL}, PRIMARY KEY(invoice_id, position));"
        "INSERT INTO new_line SELECT * FROM line; DROP TABLE line; ALTER TABLE new_line RENAME TO line;"
    )
    fleet.add_devices("writer", "reader")
    fleet.sync_all()
    fleet.execute_sql("writer", "UPDATE line SET cents = 500 WHERE invoice_id = 1 AND position = 2")
    fleet.sync_device("writer")
    with start_application(fleet, "reader") as call_application:
        call_application("open")
        call_application("syncOnce")
        events: list[str] = []

        def has_change_event() -> bool:
            events.append(call_application("takeEvents"))
            return "change line" in events[-1]

        wait_until(has_change_event, "onChange for line")
        check_true(
            "change line Optional[[[1, 2]]]" in events[-1] or "change line Optional.empty" in events[-1],
            f"the row with the key (1, 2) changed, but the listener got {events[-1]}",
        )


run_scenario(read_changed_keys)
