#!/usr/bin/env python3
"""P9: a laptop must list its write that loses unseen, even after a snapshot whose depot has collected the write's clock."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import collect_at_depot, sync_until_note, wait_for_note
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import (
    DAY_S,
    JOB_SCHEMA_SQL,
    LOST_VALUE_SQL,
    PHOTO_SCHEMA_SQL,
    MachineClocks,
    create_backlog,
    run_sync,
)
from support.page_writer import check_snapshot_loaded


def lose_after_snapshot(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a", "offline", "author")
    clocks.execute_sql("a", "UPDATE job SET note = 'a' WHERE id = 1")
    fleet.sync_device("a")
    wait_for_note(fleet, "north", "a")
    clocks.execute_sql("offline", "UPDATE job SET note = 'offline' WHERE id = 1")
    clocks.advance_time((300 if is_control else 500) * DAY_S)
    if not is_control:
        collect_at_depot(clocks, "north")
    create_backlog(clocks, "author")
    photo_sql = "SELECT substr(data, 1, 16) FROM photo"
    wait_until(
        lambda: fleet.query_rows("north", photo_sql) == fleet.query_rows("author", photo_sql), "north has the backlog"
    )
    check_snapshot_loaded(json.dumps(run_sync(fleet, "a", "north")))
    fleet.sync_device("offline")
    sync_until_note(fleet, "a", "offline")
    check_equal(fleet.query_rows("a", LOST_VALUE_SQL), [("a",)], "conflicts of a")


run_scenario(lose_after_snapshot)
