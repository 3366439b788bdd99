"""Shared steps of the scripts for the manual's documented limits."""

import shutil
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import Fleet, PromiseViolation, SetupError, check_equal, get_class_path, wait_until
from support.clocks import DAY_S, NOTE_SQL, MachineClocks, run_sync, stop_server

PART_SCHEMA_SQL = (
    "CREATE TABLE part(id TEXT PRIMARY KEY, quantity) WITHOUT ROWID; INSERT INTO part VALUES ('valve-2', 5);"
)
PART_KEY_CHANGE_SQL = """
CREATE TABLE new_part(id TEXT PRIMARY KEY, quantity) WITHOUT ROWID;
INSERT INTO new_part SELECT upper(id), quantity FROM part;
DROP TABLE part;
ALTER TABLE new_part RENAME TO part;
"""
READING_COUNT = 2000
READING_SCHEMA_SQL = "CREATE TABLE reading(id INTEGER PRIMARY KEY, amount INTEGER); INSERT INTO reading VALUES " + (
    ", ".join(f"({key}, 1)" for key in range(READING_COUNT)) + ";"
)
# About 5 ms per row, so that READING_COUNT rows take as long as a large table with a cheap trigger.
SLOW_TRIGGER_SQL = """
CREATE TABLE local_audit(size INTEGER);
CREATE TRIGGER local_audit_reading AFTER UPDATE ON reading
BEGIN INSERT INTO local_audit VALUES (length(randomblob(2500000))); END;
"""


def flip_note_bit(fleet: Fleet, site: str, note: str) -> None:
    """Flip the lowest bit of the first byte of `note` in the one-page table job. `site` must be stopped."""
    with fleet.open_database(site) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        (page_size,) = connection.execute("PRAGMA page_size").fetchone()
        (root_page,) = connection.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'job'").fetchone()
    database_file = fleet.root / site / "data.db"
    content = bytearray(database_file.read_bytes())
    content[content.rindex(note.encode(), (root_page - 1) * page_size, root_page * page_size)] ^= 1
    database_file.write_bytes(content)
    if fleet.query_rows(site, NOTE_SQL) == [(note,)]:
        raise SetupError(f"site={site} still has note={note}")


def execute_without_triggers(fleet: Fleet, site: str, sql: str) -> None:
    command = ["sqlite3", "-bail", "-cmd", ".dbconfig enable_trigger off", fleet.root / site / "data.db", sql]
    subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, check=True)


def wait_for_note(fleet: Fleet, site: str, note: str) -> None:
    wait_until(lambda: fleet.query_rows(site, NOTE_SQL) == [(note,)], f"site={site} has note={note}")


def sync_until_note(fleet: Fleet, site: str, note: str, depot: str = "hq") -> None:
    def has_pulled_note() -> bool:
        run_sync(fleet, site, depot, expected_code=None)
        return fleet.query_rows(site, NOTE_SQL) == [(note,)]

    wait_until(has_pulled_note, f"site={site} pulls note={note}")


def push_large_backlog(fleet: Fleet, author: str) -> None:
    """Push 24 MB of writes to one photo, so that the other devices catch up from a snapshot."""
    for _ in range(4):
        fleet.execute_sql(author, "UPDATE photo SET data = randomblob(6000000)")
        fleet.sync_device(author)


def catch_up_device(fleet: Fleet, site: str, author: str, uses_snapshot: bool) -> None:
    if uses_snapshot:
        push_large_backlog(fleet, author)
    if run_sync(fleet, site)["is_snapshot_loaded"] != uses_snapshot:
        raise SetupError(f"site={site} has is_snapshot_loaded={not uses_snapshot}")


def collect_at_depot(clocks: MachineClocks, depot: str) -> None:
    """Insert an unrelated row, and wait until the serving `depot` has moved its horizon to 400 days ago."""
    clocks.execute_sql("hq", "INSERT INTO job(note) VALUES ('unrelated')")
    min_date = time.strftime("%F", time.gmtime(time.time() + clocks.state[0] - 401 * DAY_S))
    wait_until(
        lambda: (clocks.fleet.get_status(depot)["collected_before_time"] or "") >= min_date,
        f"site={depot} collects before min_date={min_date}",
    )


def check_rebuilt(fleet: Fleet, site: str) -> None:
    if not list((fleet.root / site).glob("before-rebuild-*")):
        raise SetupError(f"site={site} has not rebuilt its replica")


def wait_for_full_comparison(fleet: Fleet, depot: str) -> None:
    schedule_file = fleet.root / depot / "comparison"  # Its third byte is 1 while a full pass is due.
    wait_until(lambda: schedule_file.exists() and schedule_file.read_bytes()[2:3] == b"\0", f"{depot} ends its pass")


def write_batches(fleet: Fleet, author: str, target: str, *arguments: object) -> None:
    """Run programs/WriteBatches.java."""
    paths = [
        Path(__file__).resolve().parents[1] / "support/programs/WriteBatches.java",
        fleet.root / author,
        fleet.root / target,
    ]
    subprocess.run(["java", "-Xmx512m", "-cp", get_class_path(), *paths, *map(str, arguments)], check=True)


def enroll_site(fleet: Fleet, site: str, role: str, depot: str) -> Path:
    """Return the credentials file with which `site` joins from `depot`."""
    credentials_file = fleet.root / f"{site}.credentials"
    options = ["--name", site, "--role", role, "--depot", fleet.addresses[depot], "--output", credentials_file]
    fleet.run_command("enroll", "hq", *options)
    return credentials_file


def create_backup(fleet: Fleet, site: str) -> None:
    fleet.run_command("backup", site, fleet.root / f"{site}.backup")


def restore_backup(fleet: Fleet, site: str, is_directory_lost: bool = True) -> None:
    if site in fleet.servers:
        stop_server(fleet, site)
    if is_directory_lost:
        shutil.rmtree(fleet.root / site)
    fleet.run_command("restore", site, fleet.root / f"{site}.backup")


def check_saves_during_sync(fleet: Fleet, site: str) -> dict[str, object]:
    """Save to the table job throughout one sync, with sqlite-jdbc's default busy timeout. Return the sync's result."""
    with ThreadPoolExecutor(1) as executor, fleet.open_database(site) as connection:
        connection.execute("PRAGMA busy_timeout = 3000")
        sync = executor.submit(run_sync, fleet, site)
        while not sync.done():
            try:
                connection.execute("INSERT INTO job(note) VALUES ('saved')")
            except sqlite3.OperationalError as error:
                raise PromiseViolation(f"a save with busy_timeout=3000 failed: {error}; sync={sync.result()}")
            time.sleep(0.1)
        return sync.result()


def hold_missing_row(fleet: Fleet, *other_devices: str, has_row_clock: bool = False) -> None:
    """The device a rebuilds from a snapshot in which one bit of the key 'valve-2' has flipped."""
    fleet.start_headquarters(PART_SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a", *other_devices)
    if has_row_clock:
        fleet.execute_sql("a", "UPDATE part SET quantity = 6")
        run_sync(fleet, "a")
    fleet.sync_all("north")
    for depot in "north", "hq":
        stop_server(fleet, depot)
    fleet.query_rows("hq", "PRAGMA wal_checkpoint(TRUNCATE)")
    database_file = fleet.root / "hq/data.db"
    offset_sql = "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size WHERE name = 'part'"
    [(offset,)] = fleet.query_rows("hq", offset_sql)
    content = database_file.read_bytes()
    database_file.write_bytes(content[:offset] + content[offset:].replace(b"valve-2", b"valve-3", 1))
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    run_sync(fleet, "a", expected_code=1)
    check_rebuilt(fleet, "a")


def restore_held_row(fleet: Fleet) -> object:
    """Run `compare --keep site`, and return the exit code of the next sync."""
    fleet.run_command("compare", "a", "--keep", "site", expected_code=None)
    return run_sync(fleet, "a", expected_code=None)["exit_code"]


def update_held_row(fleet: Fleet, is_control: bool, has_row_clock: bool = False) -> None:
    """The device b updates the held row before `compare --keep site`, or with `is_control` after it."""
    hold_missing_row(fleet, "b", has_row_clock=has_row_clock)
    if is_control:
        restore_held_row(fleet)
    fleet.execute_sql("b", "UPDATE part SET quantity = 9 WHERE id = 'valve-2'")
    for site in "b", "a":
        run_sync(fleet, site, expected_code=None)
    if restore_held_row(fleet) == 1:
        restore_held_row(fleet)
    query = "SELECT quantity FROM part WHERE id = 'valve-2'"
    check_equal(fleet.query_rows("a", query), [(9,)], "quantity at site=a")
    wait_until(lambda: fleet.query_rows("hq", query) == [(9,)], "headquarters has quantity=9")


def migrate_held_row(fleet: Fleet, is_control: bool, migration_sql: str) -> object:
    """Restore the row after the migration, or with `is_control` before it. Return the last sync's exit code."""
    hold_missing_row(fleet)
    if is_control:
        restore_held_row(fleet)
    fleet.publish_migration(migration_sql)
    run_sync(fleet, "a", expected_code=None)
    return restore_held_row(fleet)
