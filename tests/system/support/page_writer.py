"""Shared steps of the storage reproductions."""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from fleet import HEADQUARTERS, Fleet, PromiseViolation, SetupError
from support.sample_schemas import FULL_TEXT_MIGRATION

PHOTO_TABLE_SQL = "CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);"
SEARCH_SQL = FULL_TEXT_MIGRATION


def format_series(row_count: int) -> str:
    """A WITH clause for the table series(i), with i from 1 to `row_count`."""
    return f"WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {row_count})"


@contextlib.contextmanager
def start_sync(
    fleet: Fleet, site: str, *arguments: str, environment: dict[str, str] | None = None
) -> Iterator[subprocess.Popen[str]]:
    """Run `sync --json` in the background, and kill it if it outlives the block."""
    with open(fleet.root / f"{site}.log", "ab") as log_file:
        process = subprocess.Popen(
            [fleet.launcher, "sync", fleet.root / site, "--json", *arguments],
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=log_file,
            env=environment,
        )
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def create_snapshot_backlog(fleet: Fleet, author: str) -> None:
    """Make the log exceed 16 MiB and the database, so that the other devices catch up from a snapshot."""
    for _ in range(4):
        fleet.execute_sql(
            author, f"{format_series(60)} INSERT OR REPLACE INTO photo SELECT i, randomblob(100000) FROM series"
        )
        fleet.sync_device(author)


def check_snapshot_loaded(sync_output: str) -> None:
    if not json.loads(sync_output).get("is_snapshot_loaded"):
        raise SetupError(f"the sync loaded no snapshot: {sync_output}")


def is_page_writer_active(fleet: Fleet, site: str) -> bool:
    """Whether a process holds data.db-mutex, according to Linux's /proc/locks."""
    mutex_file = fleet.root / site / "data.db-mutex"
    return mutex_file.exists() and any(
        "WRITE" in line and f":{mutex_file.stat().st_ino} " in line
        for line in Path("/proc/locks").read_text().splitlines()
    )


def check_server_applies(
    fleet: Fleet, sql: str, expected_rows: list[tuple[object, ...]], timeout_s: float = 180
) -> None:
    """Check that headquarters' server reaches `expected_rows` without exiting. It is restarted once, for the report."""
    exit_codes = []
    deadline = time.monotonic() + timeout_s
    while (rows := fleet.query_rows(HEADQUARTERS, sql)) != expected_rows and time.monotonic() < deadline:
        if (exit_code := fleet.servers[HEADQUARTERS].poll()) is not None:
            exit_codes.append(exit_code)
            if len(exit_codes) == 2:
                break
            with contextlib.suppress(SetupError):
                fleet.start_server(HEADQUARTERS)
        time.sleep(0.5)
    if exit_codes or rows != expected_rows:
        last_line = (fleet.root / f"{HEADQUARTERS}.log").read_text().splitlines()[-1]
        raise PromiseViolation(
            f"serve exited with exit_codes={exit_codes} ({last_line}); {sql}: expected {expected_rows}, got {rows}"
        )
