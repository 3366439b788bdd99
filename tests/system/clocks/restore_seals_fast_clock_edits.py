#!/usr/bin/env python3
"""B8, P5, CLOCK-4: a restored edit that was made two hours fast must not beat a later edit.

An older and then a newer backup are restored. The control restores only the newer one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, get_skewed_environment, run_scenario
from support.recovery import JOB_SQL


def restore_fast_clock_edit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "UPDATE job SET price = 21 WHERE id = 2")
    fleet.run_command("backup", "a", fleet.root / "older.backup")
    fleet.sync_device("a")
    fast_environment = get_skewed_environment("+2h")
    fleet.run_command("sql", "a", "UPDATE job SET price = 11 WHERE id = 1", environment=fast_environment)
    fleet.run_command("backup", "a", fleet.root / "newer.backup", environment=fast_environment)
    fleet.execute_sql("b", "UPDATE job SET price = 12 WHERE id = 1")
    fleet.sync_device("b")
    if not is_control:
        fleet.run_command("restore", "a", fleet.root / "older.backup", environment=fast_environment)  # The trigger.
    fleet.run_command("restore", "a", fleet.root / "newer.backup", environment=fast_environment)
    fleet.run_command("sync", "a", expected_code=3, environment=fast_environment)
    fleet.sync_all()
    fleet.check_all_devices("SELECT id, price FROM job", [(1, 12), (2, 21)])


run_scenario(restore_fast_clock_edit)
