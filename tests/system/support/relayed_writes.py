"""The history in which a restored depot regains a write from a third laptop, after that write has lost."""

from fleet import Fleet, SetupError, check_equal
from support.clocks import (
    DAY_S,
    JOB_SCHEMA_SQL,
    LOST_VALUE_SQL,
    NOTE_SQL,
    MachineClocks,
    collect_row_clocks,
    stop_server,
)
from support.restores import restore_without_log


def lose_relayed_write(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("ana", "ben", "cleo")
    fleet.sync_all()
    backup_file = fleet.root / "hq.backup"
    fleet.run_command("backup", "hq", backup_file)
    clocks.execute_sql("ana", "UPDATE job SET note = 'ana' WHERE id = 1")
    fleet.sync_device("ana")
    fleet.sync_device("cleo")
    stop_server(fleet, "hq")
    restore_without_log(fleet, "hq", backup_file)
    fleet.start_server("hq")
    for _ in range(2):
        clocks.advance_time(7 * DAY_S)
        clocks.execute_sql("ben", "INSERT INTO job(note) VALUES ('unrelated')")
        fleet.sync_device("ben")
    collect_row_clocks(clocks, "ben")
    if fleet.query_rows("ben", NOTE_SQL) != [("new",)]:
        raise SetupError("ben has received the write of ana")
    clocks.execute_sql("ben", "UPDATE job SET note = 'ben' WHERE id = 1")
    fleet.sync_device("ben")
    clocks.advance_time(DAY_S)
    for site in ("ana", "cleo") if is_control else ("cleo", "ana"):
        fleet.sync_device(site)
    fleet.sync_all()
    fleet.check_all_devices(NOTE_SQL, [("ben",)])
    check_equal(fleet.query_rows("ana", LOST_VALUE_SQL), [("ana",)], "the lost values that ana lists")
