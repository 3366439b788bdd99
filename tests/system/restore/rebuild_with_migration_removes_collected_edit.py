#!/usr/bin/env python3
"""B1, Y4: an edit that a rebuild removes after a depot's revocation is listed, also if the snapshot has another schema.

Only two revoked depots and a laptop have the edit. The laptop has collected its clock, and has lost log.db.
Trigger: the depot that sends the snapshot is pinned before a migration. The control omits the pin.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks
from support.depot_links import wait_for_depot_links
from support.sync_processes import try_sync

ROW_SQL = "SELECT note FROM job WHERE id = 3"


def revoke_depots_of_collected_edit(fleet: Fleet) -> MachineClocks:
    """Leave the laptop with the only copy of job 3, and add the depot east."""
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_depot("south")  # A device collects row clocks only at a depot that reaches another.
    fleet.add_devices("laptop")
    wait_for_depot_links(fleet)
    fleet.sync_device("laptop", "north")
    fleet.kill_server("hq")
    clocks.execute_sql("north", "INSERT INTO job VALUES (3, 'dispatched')")
    wait_until(
        lambda: try_sync(fleet, "laptop", "north") and bool(fleet.query_rows("laptop", ROW_SQL)), "job 3 arrives"
    )
    clocks.advance_time(21 * DAY_S)

    def has_collected() -> bool:
        clocks.execute_sql("laptop", "INSERT INTO job(note) VALUES ('unrelated')")
        try_sync(fleet, "laptop", "north")
        return fleet.get_status("laptop")["collected_before_time"] is not None

    wait_until(has_collected, "the laptop collects row clocks")
    for depot in "north", "south":
        fleet.kill_server(depot)
    for log_file in (fleet.root / "laptop").glob("log.db*"):
        log_file.unlink()
    fleet.start_server("hq")
    for depot in "north", "south":
        fleet.run_command("revoke", "hq", depot)
    fleet.add_depot("east")
    return clocks


def rebuild_after_migration(fleet: Fleet, is_control: bool) -> None:
    revoke_depots_of_collected_edit(fleet)
    if not is_control:
        fleet.run_command("pin", "east", 1)
    fleet.publish_migration("ALTER TABLE job ADD price INTEGER;")
    wait_until(lambda: fleet.get_status("east")["latest_schema_version"] == 2, "east has the migration")
    wait_until(
        lambda: try_sync(fleet, "laptop", "east") and not fleet.query_rows("laptop", ROW_SQL),
        "the rebuild removes job 3",
    )
    fleet.sync_device("laptop")
    listed_text = "".join(fleet.run_command("quarantine", site, "--json").stdout for site in ("laptop", "hq"))
    check_true("dispatched" in listed_text, f"job 3 was removed, and no quarantine lists it: {listed_text}")


if __name__ == "__main__":
    run_scenario(rebuild_after_migration)
