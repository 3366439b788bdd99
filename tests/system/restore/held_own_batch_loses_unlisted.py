#!/usr/bin/env python3
"""P9: a restored laptop lists a write of its held batch that was overwritten twice before that batch applied.

The restore copies the batch, which awaits a row that the backup lacks. The laptop receives the winning writes first,
from a depot that lacks the row. In the control the laptop is not restored.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.clocks import stop_server


def sync_until_notes(fleet: Fleet, site: str, depot: str, *expected_notes: str) -> None:
    def has_notes() -> bool:
        result = fleet.run_command("sync", site, "--depot", fleet.addresses[depot], expected_code=None)
        notes = tuple(note for note, in fleet.query_rows(site, "SELECT note FROM job ORDER BY id"))
        return result.returncode in (0, 5) and notes == expected_notes

    wait_until(has_notes, f"{site} has the notes {expected_notes}")


def restore_laptop(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, 'base');")
    fleet.add_depot("north")
    fleet.add_devices("laptop", "winner")
    fleet.run_command("backup", "laptop", fleet.root / "backup")
    stop_server(fleet, "north")
    fleet.execute_sql("hq", "INSERT INTO job VALUES (2, 'base')")
    sync_until_notes(fleet, "laptop", "hq", "base", "base")
    fleet.execute_sql("laptop", "UPDATE job SET note = 'laptop'")
    sync_until_notes(fleet, "laptop", "hq", "laptop", "laptop")

    stop_server(fleet, "hq")
    fleet.start_server("north")
    for note in "first", "last":
        fleet.execute_sql("winner", f"UPDATE job SET note = '{note}'")
        sync_until_notes(fleet, "winner", "north", note)
    if not is_control:
        for path in (fleet.root / "laptop").glob("log.db*"):
            path.unlink()  # Otherwise the restore replays the INSERT from the laptop's log.
        fleet.run_command("restore", "laptop", fleet.root / "backup")
        sync_until_notes(fleet, "laptop", "north", "last")

    fleet.start_server("hq")
    sync_until_notes(fleet, "laptop", "hq", "last", "laptop")
    conflicts = fleet.query_rows("laptop", "SELECT row_key, lost_value FROM syncline_conflicts")
    period = fleet.get_status("laptop").get("unknown_conflicts")
    check_equal(conflicts, [(1, "laptop")], f"conflicts of laptop, with unknown_conflicts={period}")


run_scenario(restore_laptop)
