#!/usr/bin/env python3
"""P9: a laptop that catches up from a snapshot lists a write that lost unseen, at least as `undetermined`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import (
    DAY_S,
    JOB_SCHEMA_SQL,
    LOST_VALUE_SQL,
    NOTE_SQL,
    PHOTO_SCHEMA_SQL,
    collect_row_clocks,
    create_backlog,
    create_clocks,
    run_sync,
)
from fleet import Fleet, SetupError, check_equal, run_scenario


def skip_deciding_write(fleet: Fleet, is_control: bool) -> None:
    clocks = create_clocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("a", "b", "c")
    clocks.advance_time(DAY_S)
    clocks.execute_sql("a", "UPDATE job SET note = 'a' WHERE id = 1")
    run_sync(fleet, "a")
    clocks.execute_sql("b", "UPDATE job SET note = 'b' WHERE id = 1")  # Has not seen 'a'.
    run_sync(fleet, "b")
    run_sync(fleet, "c")

    if not is_control:  # The trigger: c collects the clock of 'b' before it replaces that value.
        clocks.advance_time(21 * DAY_S)
        collect_row_clocks(clocks, "c")
    clocks.execute_sql("c", "UPDATE job SET note = 'c' WHERE id = 1")
    run_sync(fleet, "c")
    create_backlog(clocks, "c")
    if not run_sync(fleet, "a")["is_snapshot_loaded"]:
        raise SetupError("a has is_snapshot_loaded=false")
    check_equal(fleet.query_rows("a", NOTE_SQL), [("c",)], "note at a")
    check_equal(fleet.query_rows("a", LOST_VALUE_SQL), [("a",)], "conflicts of a")


run_scenario(skip_deciding_write)
