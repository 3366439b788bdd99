#!/usr/bin/env python3
"""P1, P7: a fleet's restored only depot must regain an edit that a laptop has in its table but no log has."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import create_backup, restore_backup, sync_until_note
from fleet import Fleet, check_equal, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL
from support.sync_processes import try_sync


def sync_with_restored_depot(fleet: Fleet, is_control: bool, author: str = "hq") -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("a")
    create_backup(fleet, "hq")
    fleet.execute_sql(author, "UPDATE job SET note = 'done' WHERE id = 1")
    sync_until_note(fleet, "a", "done")
    fleet.sync_device("a")  # Its vector now covers its own entries too.
    restore_backup(fleet, "hq")
    if not is_control:
        (fleet.root / "a/log.db").unlink()  # The trigger: no log has the edit, as after 64 MiB of traffic.
    fleet.start_server("hq")
    result = [try_sync(fleet, "a") for _ in range(4)][-1]
    check_equal(
        (fleet.query_rows("hq", NOTE_SQL), result.returncode),
        ([("done",)], 0),
        f"note at hq and exit code ({result.stderr})",
    )


if __name__ == "__main__":
    run_scenario(sync_with_restored_depot)
