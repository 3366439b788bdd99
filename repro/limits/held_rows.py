"""Shared steps of the scripts in which a migration follows a rebuild that holds a row."""

from support import check_rebuilt
from fleet import Fleet
from history.support import run_sync, stop_server

SCHEMA_SQL = "CREATE TABLE part(id TEXT PRIMARY KEY, quantity) WITHOUT ROWID; INSERT INTO part VALUES ('valve-2', 5);"


def hold_missing_row(fleet: Fleet) -> None:
    """The device a rebuilds from a snapshot in which one bit of the key 'valve-2' has flipped."""
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a")
    fleet.sync_all("north")
    for depot in "north", "hq":
        stop_server(fleet, depot)
    fleet.query_rows("hq", "PRAGMA wal_checkpoint(TRUNCATE)")
    database_file = fleet.root / "hq/data.db"
    database_file.write_bytes(database_file.read_bytes().replace(b"valve-2", b"valve-3"))
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    run_sync(fleet, "a", expected_code=1)
    check_rebuilt(fleet, "a")


def restore_held_row(fleet: Fleet) -> object:
    """Run `compare --keep site`, and return the exit code of the next sync."""
    fleet.run_command("compare", "a", "--keep", "site", expected_code=None)
    return run_sync(fleet, "a", expected_code=None)["exit_code"]


def migrate_held_row(fleet: Fleet, is_control: bool, migration_sql: str) -> object:
    """Restore the row after the migration, or with `is_control` before it. Return the last sync's exit code."""
    hold_missing_row(fleet)
    if is_control:
        restore_held_row(fleet)
    fleet.publish_migration(migration_sql)
    run_sync(fleet, "a", expected_code=None)
    return restore_held_row(fleet)
