#!/usr/bin/env python3
"""P9: `compare --keep site` does not claim that a migration has missed a write that followed it.

Trigger: a migration has a statement on the table, and an UPDATE without triggers follows. That UPDATE has no time, so it
may be listed as `possibly_missed`. The control omits the migration.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until
from support.row_history import execute_without_triggers
from support.sync_processes import JOB_SQL, try_sync

PRICE_SQL = "SELECT price FROM job WHERE id = 1"


def keep_write_after_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana")
    if not is_control:
        fleet.publish_migration("DELETE FROM job WHERE id = 2;")
    fleet.sync_device("ana")
    execute_without_triggers(fleet, "ana", "UPDATE job SET price = 77 WHERE id = 1")
    try_sync(fleet, "ana")
    fleet.run_command("compare", "ana", "--keep", "site")
    fleet.sync_device("ana")
    wait_until(lambda: fleet.query_rows("hq", PRICE_SQL) == [(77,)], "hq has the price")
    report = fleet.run_command("quarantine", "ana", "--json").stdout
    check_true("missed_migration" not in report, f"the write is listed as missed_migration: {report}")
    check_equal("possibly_missed" in report, not is_control, f"whether it is listed as possibly_missed ({report})")


run_scenario(keep_write_after_migration)
