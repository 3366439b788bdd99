#!/usr/bin/env python3
"""P3, P7: a laptop that has entries which its restored depot has lost does not hold the edits of other laptops.

Cleo returns after three weeks and loads a snapshot with the photos of ben, who stays offline. She pushes an INSERT.
Ana, who has received nothing from either, updates an old row. Trigger: headquarters is restored before cleo's push,
from a backup without the photos. In the control it only restarts.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_equal, run_scenario, wait_until
from support.clocks import (
    DAY_S,
    JOB_SCHEMA_SQL,
    NOTE_SQL,
    PHOTO_SCHEMA_SQL,
    MachineClocks,
    collect_row_clocks,
    run_sync,
    stop_server,
)
from support.depot_links import poll_until
from support.row_history import create_backup, restore_backup

HELD_SQL = "SELECT reason FROM syncline_quarantine"


def update_old_row(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("ana", "ben", "cleo")
    clocks.advance_time(21 * DAY_S)
    collect_row_clocks(clocks, "ana")
    create_backup(fleet, "hq")
    for _ in range(4):
        clocks.execute_sql("ben", "UPDATE photo SET data = randomblob(6000000)")
        run_sync(fleet, "ben")
    if not run_sync(fleet, "cleo")["is_snapshot_loaded"]:
        raise SetupError("site=cleo has is_snapshot_loaded=False")
    stop_server(fleet, "hq")
    if not is_control:
        restore_backup(fleet, "hq")
    fleet.start_server("hq")
    clocks.execute_sql("cleo", "INSERT INTO job VALUES (3, 'cleo')")
    run_sync(fleet, "cleo", expected_code=None)
    wait_until(lambda: bool(fleet.query_rows("hq", "SELECT 1 FROM job WHERE id = 3")), "hq has job 3")
    clocks.execute_sql("ana", "UPDATE job SET note = 'ana' WHERE id = 1")
    run_sync(fleet, "ana")
    poll_until(lambda: fleet.query_rows("hq", NOTE_SQL) == [("ana",)], 60)
    state = fleet.query_rows("hq", NOTE_SQL), fleet.query_rows("hq", HELD_SQL)
    check_equal(state, ([("ana",)], []), "job 1 and the quarantine at headquarters")


run_scenario(update_old_row)
