"""Shared steps of the scripts in which a depot that is two hours slow refuses a correct clock."""

from support import HOUR_S, JOB_SCHEMA_SQL, NOTE_SQL, MachineClocks, run_sync, stop_server
from fleet import Fleet, check_equal


def create_stopped_fleet(fleet: Fleet, *depots: str) -> MachineClocks:
    """Sync the devices a, b and c, stop every depot, and advance the time by 12 hours."""
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    for depot in depots:
        fleet.add_depot(depot)
    fleet.add_devices("a", "b", "c")
    fleet.sync_all()
    for depot in list(fleet.servers):
        stop_server(fleet, depot)
    clocks.advance_time(12 * HOUR_S)
    return clocks


def commit_edits(clocks: MachineClocks, later_author: str) -> None:
    clocks.execute_sql("b", "UPDATE job SET note = 'earlier' WHERE id = 1")
    clocks.advance_time(HOUR_S)
    clocks.execute_sql(later_author, "UPDATE job SET note = 'later' WHERE id = 1")


def refuse_rebooted_device(fleet: Fleet) -> MachineClocks:
    """All machines reboot, and the slow only depot refuses the device a."""
    clocks = create_stopped_fleet(fleet)
    for site in fleet.devices:
        clocks.reboot_machine(site)
    clocks.reboot_machine("hq", -2 * HOUR_S)
    fleet.start_server("hq")
    commit_edits(clocks, "a")
    run_sync(fleet, "a", expected_code=3)
    return clocks


def check_later_edit_wins(fleet: Fleet, author: str) -> None:
    fleet.sync_all()
    restampings = fleet.get_status(author)["restampings"]
    check_equal(fleet.query_rows("b", NOTE_SQL), [("later",)], f"note (restampings of {author}={restampings})")
