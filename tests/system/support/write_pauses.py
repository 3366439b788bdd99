"""Shared steps of the scripts about the write pause."""

import contextlib
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from fleet import Fleet, SetupError
from support.migrations import write_migration
from support.sync_processes import read_log, start_command

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, region TEXT);
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER);
INSERT INTO customer VALUES (1, 'north');
"""
BACKFILL_SQL = """
ALTER TABLE job ADD region TEXT;
UPDATE job SET region = (SELECT region FROM customer WHERE id = customer_id);
"""
PAUSE_MESSAGE = "pausing writes"


@contextlib.contextmanager
def keep_saving(fleet: Fleet, site: str) -> Iterator[list[float]]:
    """Insert a job every 50 ms while the body runs. The yielded list receives the seconds that each save took."""
    stop_event = threading.Event()
    durations_s: list[float] = []

    def insert_jobs() -> None:
        with fleet.open_database(site) as connection:
            connection.execute("PRAGMA busy_timeout = 600000")
            while not stop_event.wait(0.05):
                start_time = time.monotonic()
                connection.execute("INSERT INTO job(customer_id) VALUES (1)")
                durations_s.append(time.monotonic() - start_time)

    with ThreadPoolExecutor(1) as executor:
        client = executor.submit(insert_jobs)
        try:
            yield durations_s
        finally:
            stop_event.set()
        client.result()


def publish_until_pause(fleet: Fleet, log_name: str) -> None:
    """Start to publish BACKFILL_SQL, and return within milliseconds after the process `log_name` has logged a pause."""
    write_migration(fleet, BACKFILL_SQL)
    start_command(fleet, "migrate", "migrate", "hq", str(fleet.root / "migrations"), "--yes")
    deadline = time.monotonic() + 120
    while PAUSE_MESSAGE not in read_log(fleet, log_name):
        if time.monotonic() > deadline:
            raise SetupError(f"{log_name} logs no pause")
        time.sleep(0.002)
