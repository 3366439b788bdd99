#!/usr/bin/env python3
"""A restored only depot regains a laptop's recent edits, or the laptop's `sync` reports that it has not.

The laptop edits a partition, leaves it, and edits a shared table. Then headquarters loses its log.
Trigger: the laptop has replaced its corrupt `data.db` in between.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.partitions import start_regional_fleet
from support.restores import restore_without_log
from support.sync_processes import corrupt_table, try_sync


def restore_after_replacement(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.execute_sql("van", "INSERT INTO job VALUES ('northland', 2, 'done')")
    fleet.run_command("subscribe", "hq", "van", "southland")
    fleet.sync_device("van")
    fleet.execute_sql("van", "INSERT INTO part VALUES (2, 'pump')")
    fleet.sync_device("van")
    if not is_control:
        corrupt_table(fleet, "van", "job")
        fleet.execute_sql("hq", "UPDATE job SET state = 'open' WHERE region = 'southland'")
        try_sync(fleet, "van")
        fleet.sync_device("van")

    fleet.kill_server("hq")
    restore_without_log(fleet, "hq", fleet.root / "hq.backup")
    fleet.start_server("hq")
    exit_codes = [try_sync(fleet, "van").returncode for _ in range(3)]
    rows = fleet.query_rows("hq", "SELECT state FROM job WHERE id = 2 UNION ALL SELECT name FROM part WHERE id = 2")
    check_true(rows == [("done",), ("pump",)] or exit_codes[-1] != 0, f"hq has {rows=} after {exit_codes=}")


run_scenario(restore_after_replacement)
