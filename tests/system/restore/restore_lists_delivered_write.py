#!/usr/bin/env python3
"""CONFLICT-1: a restored laptop does not list a knowingly replaced write as `overwritten`.

Trigger: the write follows the backup, and another laptop replaces it after having collected its clock.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, collect_row_clocks, run_sync
from fleet import Fleet, check_equal, run_scenario

CONFLICT_SQL = "SELECT lost_value, kind FROM syncline_conflicts WHERE kind <> 'undetermined'"


def restore_after_known_overwrite(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("laptop", "other")
    if not is_control:
        fleet.run_command("backup", "laptop", fleet.root / "backup")
    clocks.execute_sql("laptop", "UPDATE job SET note = 'done' WHERE id = 1")
    fleet.sync_all()
    if is_control:
        fleet.run_command("backup", "laptop", fleet.root / "backup")
    clocks.advance_time(21 * DAY_S)
    fleet.sync_all()
    collect_row_clocks(clocks, "other")
    assert fleet.query_rows("other", NOTE_SQL) == [("done",)]
    clocks.execute_sql("other", "UPDATE job SET note = 'billed' WHERE id = 1")
    fleet.sync_all()
    assert fleet.query_rows("laptop", CONFLICT_SQL) == []
    fleet.run_command("restore", "laptop", fleet.root / "backup")
    run_sync(fleet, "laptop")
    check_equal(fleet.query_rows("laptop", CONFLICT_SQL), [], "laptop's conflicts after the restore")


run_scenario(restore_after_known_overwrite)
