"""Shared code of the migration reproductions."""

import contextlib
import json
import sqlite3
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from fleet import HEADQUARTERS, Fleet, SetupError, check_equal, check_true, wait_until

VERSION_QUERY = "SELECT schema_version FROM syncline_status"
UNCORRECTED_COUNT_QUERY = "SELECT uncorrected_edit_count FROM syncline_status"


def query_plain_sqlite(scripts: list[str], query: str) -> list[tuple[object, ...]]:
    """Run `scripts` in order on an empty in-memory database and return the rows of `query`."""
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        for script in scripts:
            connection.executescript(script)
        return connection.execute(query).fetchall()


def list_dropped_values(fleet: Fleet, site: str) -> list[dict[str, object]]:
    """Return the first page of the `dropped` and `missed_migration` entries of `site`."""
    return json.loads(fleet.run_command("quarantine", site, "--json").stdout)["dropped_values"]


def count_listed_edits(fleet: Fleet, site: str) -> int:
    """Return the number of held edits, dropped or missed values and conflicts that `site` reports."""
    status = fleet.get_status(site)
    return sum(status[name] for name in ("quarantined_edit_count", "dropped_value_count", "conflict_count"))


def wait_for_corrections(fleet: Fleet, site: str) -> None:
    """Wait until headquarters has merged and corrected every edit that `site` has pushed."""
    receipts = fleet.query_rows(site, "SELECT receipt_stream, max(receipt_offset) FROM _syncline_sealed GROUP BY 1")

    def has_corrected() -> bool:
        offsets = dict(fleet.query_rows(HEADQUARTERS, "SELECT stream_id, end_offset FROM _syncline_vector"))
        has_merged = all(offsets.get(stream_id, -1) >= offset for stream_id, offset in receipts)
        return has_merged and fleet.query_rows(HEADQUARTERS, UNCORRECTED_COUNT_QUERY) == [(0,)]

    wait_until(has_corrected, f"headquarters corrects the edits of {site}", 600)


def get_shadow_file(fleet: Fleet, version: int) -> Path:
    (shadow_file,) = (fleet.root / HEADQUARTERS / "shadow").glob(f"V{version}-*.db")
    return shadow_file


def corrupt_shadow_table(fleet: Fleet, version: int, table_name: str) -> None:
    """Overwrite the first byte of the root page of `table_name` in the shadow replica of `version`."""
    shadow_file = get_shadow_file(fleet, version)
    with contextlib.closing(sqlite3.connect(f"file:{shadow_file}?immutable=1", uri=True)) as connection:
        (page_size,) = connection.execute("PRAGMA page_size").fetchone()
        (page_number,) = connection.execute(
            "SELECT rootpage FROM sqlite_schema WHERE name = ?", [table_name]
        ).fetchone()
    with open(shadow_file, "r+b") as database_file:
        database_file.seek((page_number - 1) * page_size)
        database_file.write(b"\xff")


def write_migration(fleet: Fleet, sql: str) -> None:
    """Write the next migration file without publishing it."""
    fleet.schema_version += 1
    (fleet.root / f"migrations/V{fleet.schema_version}__change.sql").write_text(sql)


def check_migration_refused(fleet: Fleet, sql: str, expected_text: str) -> None:
    """Check that `migrate` exits with 1 and prints `expected_text` for `sql`, then remove the file."""
    write_migration(fleet, sql)
    result = subprocess.run(
        [fleet.launcher, "migrate", fleet.root / HEADQUARTERS, fleet.root / "migrations", "--yes"],
        capture_output=True,
        text=True,
        check=False,
    )
    (fleet.root / f"migrations/V{fleet.schema_version}__change.sql").unlink()
    fleet.schema_version -= 1
    check_true(result.returncode == 1 and expected_text in result.stderr, f"migrate does not refuse the file: {result}")
    check_equal(fleet.query_rows(HEADQUARTERS, VERSION_QUERY), [(fleet.schema_version,)], "version after the refusal")


@contextlib.contextmanager
def hold_migrate_prompt(fleet: Fleet, sql: str) -> Iterator[subprocess.Popen[bytes]]:
    """Run `migrate` on `sql`, run the body while it asks for confirmation, then answer y and wait for its exit."""
    write_migration(fleet, sql)
    log_path = fleet.root / "migrate.log"
    with open(log_path, "wb") as log_file:
        process = subprocess.Popen(
            [fleet.launcher, "migrate", fleet.root / HEADQUARTERS, fleet.root / "migrations"],
            stdin=subprocess.PIPE,
            stdout=log_file,
            stderr=log_file,
        )
    try:
        wait_until(lambda: "[y/N]" in log_path.read_text() or process.poll() is not None, "migrate asks", 180)
        if process.poll() is not None:
            raise SetupError(f"migrate exited with {process.returncode}: {log_path.read_text()[-400:]}")
        yield process
        process.communicate(b"y\n", timeout=300)
    finally:
        if process.poll() is None:
            process.kill()
            process.wait()


@contextlib.contextmanager
def delay_migration_commit(fleet: Fleet, sql: str, depot: str) -> Iterator[subprocess.Popen[bytes]]:
    """Run `migrate --yes` on `sql`, and run the body after `depot` has migrated and before headquarters has.

    A large table keeps that interval open for seconds. Here an application's empty write transaction does.
    """
    write_migration(fleet, sql)
    process = subprocess.Popen(
        [fleet.launcher, "migrate", fleet.root / HEADQUARTERS, fleet.root / "migrations", "--yes"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        with fleet.suspend_barrier(), fleet.open_database(HEADQUARTERS) as connection:
            deadline = time.monotonic() + 180
            while not connection.execute("SELECT 1 FROM _syncline_staged_edit").fetchall():
                if process.poll() is not None or time.monotonic() > deadline:
                    raise SetupError("migrate staged no edits")
                time.sleep(0.001)
            connection.execute("BEGIN IMMEDIATE")
            if connection.execute(VERSION_QUERY).fetchall() == [(fleet.schema_version,)]:
                raise SetupError("headquarters migrated before the write lock was taken")
            wait_until(lambda: fleet.query_rows(depot, VERSION_QUERY) == [(fleet.schema_version,)], f"{depot} migrates")
            yield process
            connection.execute("ROLLBACK")
        process.wait(300)
    finally:
        if process.poll() is None:
            process.kill()
            process.wait()
