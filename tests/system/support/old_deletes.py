"""Shared steps of the scripts in which an UPDATE meets an old DELETE, in a fleet that was upgraded from 0.3.0."""

from fleet import LAUNCHER, Fleet, SetupError, get_previous_launcher, wait_until
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks, collect_row_clocks, stop_server
from support.sync_processes import try_sync


def start_upgraded_fleet(fleet: Fleet, feature_level: int) -> None:
    fleet.launcher = get_previous_launcher("0.3.0")
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("absent")
    stop_server(fleet, "hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    if feature_level == 5:
        fleet.sync_device("absent")
    wait_until(lambda: fleet.get_status("hq")["feature_level"] == feature_level, f"feature_level is {feature_level}")


def update_deleted_row(fleet: Fleet, clocks: MachineClocks) -> None:
    """Push an old DELETE of job 3, a concurrent UPDATE of job 3, and then an UPDATE of job 1."""
    clocks.advance_time(21 * DAY_S)
    fleet.sync_device("updater")
    collect_row_clocks(clocks, "updater")
    clocks.execute_sql("updater", "UPDATE job SET note = 'late' WHERE id = 3")
    clocks.execute_sql("updater", "UPDATE job SET note = 'done' WHERE id = 1")
    fleet.sync_device("deleter")
    for _ in range(2):
        try_sync(fleet, "updater")


def delete_row_offline(fleet: Fleet, clocks: MachineClocks) -> None:
    fleet.add_devices("deleter", "updater")
    clocks.execute_sql("deleter", "INSERT INTO job VALUES (3, 'new')")
    fleet.sync_device("deleter")
    fleet.sync_device("updater")
    if not fleet.query_rows("updater", "SELECT 1 FROM job WHERE id = 3"):
        raise SetupError("the updater lacks job 3")
    clocks.execute_sql("deleter", "DELETE FROM job WHERE id = 3")
