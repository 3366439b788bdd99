#!/usr/bin/env python3
"""P11: a value that its author did not change is not listed as `dropped`.

Trigger: the offline edit moves the row to another partition. The control changes another column.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.partitions import start_regional_fleet
from support.migrations import list_dropped_values


def move_row_offline(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, a="northland")
    fleet.run_command("subscribe", "hq", "a", "northland", "southland")
    fleet.publish_migration("ALTER TABLE job ADD price INTEGER; DELETE FROM job WHERE region = 'southland'")
    fleet.run_command("join", "a", "--credentials", fleet.root / "a.credentials")
    fleet.sync_device("a")
    fleet.publish_migration("ALTER TABLE job DROP state")
    fleet.execute_sql("a", "UPDATE job SET " + ("price = 5" if is_control else "region = 'southland'"))
    fleet.sync_device("a")
    check_equal(list_dropped_values(fleet, "a"), [], "dropped values of a")


run_scenario(move_row_offline)
