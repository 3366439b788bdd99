#!/usr/bin/env python3
"""P9: a laptop that is restored over its intact files lists a write that lost.

The restore copies the laptop's batch, which is held because it updates a row that the backup lacks. The row and the
winning write then arrive in a snapshot. In the control the laptop is not restored.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import stop_server


def wait_for_note(fleet: Fleet, expected_note: str) -> None:
    wait_until(lambda: fleet.query_rows("hq", "SELECT note FROM job") == [(expected_note,)], f"hq has {expected_note=}")


def load_snapshot(fleet: Fleet, expected_note: str) -> None:
    wait_for_note(fleet, expected_note)
    stop_server(fleet, "hq")
    for path in (fleet.root / "hq").glob("log.db*"):
        path.unlink()
    fleet.start_server("hq")

    def has_note() -> bool:
        fleet.run_command("sync", "laptop", expected_code=None)
        return fleet.query_rows("laptop", "SELECT note FROM job") == [(expected_note,)]

    wait_until(has_note, f"laptop has the note {expected_note}")
    fleet.sync_device("laptop")


def restore_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT)")
    fleet.add_devices("laptop", "winner")
    fleet.run_command("backup", "laptop", fleet.root / "backup")
    fleet.execute_sql("winner", "INSERT INTO job VALUES (1, 'new')")
    fleet.sync_device("winner")
    wait_for_note(fleet, "new")
    fleet.execute_sql("hq", "UPDATE job SET note = 'base'")
    load_snapshot(fleet, "base")
    fleet.sync_device("winner")
    fleet.execute_sql("laptop", "UPDATE job SET note = 'laptop'")
    fleet.sync_device("laptop")
    fleet.execute_sql("winner", "UPDATE job SET note = 'winner'")
    fleet.sync_device("winner")
    if not is_control:
        fleet.run_command("restore", "laptop", fleet.root / "backup")
    load_snapshot(fleet, "winner")
    report = json.loads(fleet.run_command("conflicts", "laptop", "--json").stdout)
    check_equal([item["value"] for item in report["conflicts"]], ["laptop"], "lost values")


run_scenario(restore_laptop)
