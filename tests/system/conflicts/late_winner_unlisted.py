#!/usr/bin/env python3
"""P9: a write that loses to a three-week-old edit is listed, even if a third site has written the value since."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, LOST_VALUE_SQL, NOTE_SQL, collect_row_clocks, create_clocks, run_sync
from fleet import Fleet, check_equal, run_scenario


def overwrite_late_winner(fleet: Fleet, is_control: bool) -> None:
    clocks = create_clocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a", "b", "c")
    clocks.execute_sql("a", "UPDATE job SET note = 'a' WHERE id = 1")
    run_sync(fleet, "a")
    clocks.execute_sql("b", "UPDATE job SET note = 'b' WHERE id = 1")  # Offline; has not seen 'a'.

    clocks.advance_time(DAY_S if is_control else 21 * DAY_S)  # The trigger: the other sites collect.
    for site in "a", "c":
        run_sync(fleet, site) if is_control else collect_row_clocks(clocks, site)
    run_sync(fleet, "b")
    run_sync(fleet, "c")

    clocks.advance_time(2 * DAY_S)
    run_sync(fleet, "c")
    check_equal(fleet.query_rows("c", NOTE_SQL), [("b",)], "c before its write")
    clocks.execute_sql("c", "UPDATE job SET note = 'c' WHERE id = 1")
    fleet.sync_device("c")
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("c",)])
    check_equal(fleet.query_rows("a", LOST_VALUE_SQL), [("a",)], "conflicts of a")


run_scenario(overwrite_late_winner)
