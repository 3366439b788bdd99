#!/usr/bin/env python3
"""B3, B4: a site migrates while its application keeps inserting rows that the file uses, and shows each saved row.

Headquarters runs throughout. A watching laptop, a depot and a laptop that runs single rounds each have two clients
that never pause. Trigger: they insert into the table that the file backfills. In the control they use another table.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.sync_processes import start_watch, stop_server

SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, region TEXT);
CREATE TABLE job(code TEXT PRIMARY KEY, customer_id INTEGER);
CREATE TABLE part(code TEXT PRIMARY KEY, customer_id INTEGER, region TEXT DEFAULT 'north');
INSERT INTO customer VALUES (1, 'north');
"""
MIGRATION_SQL = """
ALTER TABLE job ADD region TEXT NOT NULL DEFAULT 'placeholder';
UPDATE job SET region = (SELECT region FROM customer WHERE id = customer_id);
"""
SITES = ["watching", "depot", "single"]
CLIENTS_PER_SITE = 2


def insert_rows(fleet: Fleet, site: str, table_name: str, prefix: str, stop_event: threading.Event) -> int:
    """Insert rows until `stop_event` is set, check the site's rows before each, and return their count."""
    row_count = 0
    with fleet.open_database(site) as connection:
        while not stop_event.is_set():
            connection.execute("BEGIN IMMEDIATE")
            cursor = connection.execute(f"SELECT * FROM {table_name}")
            rows = cursor.fetchall()
            own_row_count = sum(row[0].startswith(prefix) for row in rows)
            other_values = {row[1:] for row in rows} - {(1,), (1, "north")}
            check_equal((own_row_count, other_values), (row_count, set()), f"{prefix}: own rows and unwritten values")
            values = (f"{prefix}{row_count}", 1, "north")[: len(cursor.description)]
            connection.execute(f"INSERT INTO {table_name} VALUES ({', '.join('?' * len(values))})", values)
            connection.execute("COMMIT")
            row_count += 1
            time.sleep(0.05)
    return row_count


def insert_during_migration(fleet: Fleet, is_control: bool) -> None:
    table_name = "part" if is_control else "job"
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("depot")
    fleet.add_devices("watching", "single")
    start_watch(fleet, "watching")
    stop_event = threading.Event()

    def list_versions() -> list[object]:
        return [fleet.query_rows(site, VERSION_QUERY)[0][0] for site in SITES]

    def sync_and_check_versions() -> bool:
        fleet.sync_device("single")
        print(f"versions of {SITES}: {list_versions()}", flush=True)
        return list_versions() == [2] * len(SITES) or any(client.done() for client in clients)

    with ThreadPoolExecutor(len(SITES) * CLIENTS_PER_SITE) as executor:
        clients = [
            executor.submit(insert_rows, fleet, site, table_name, f"{site}-{index}-", stop_event)
            for site in SITES
            for index in range(CLIENTS_PER_SITE)
        ]
        try:
            fleet.publish_migration(MIGRATION_SQL)
            deadline = time.monotonic() + 180
            while not sync_and_check_versions() and time.monotonic() < deadline:
                pass
            versions = list_versions()
        finally:
            stop_event.set()
        row_count = sum(client.result() for client in clients)
    check_equal(versions, [2] * len(SITES), f"schema versions of {SITES} while their clients write")

    def have_all_rows() -> bool:
        fleet.sync_device("single")
        query = f"SELECT region, count(*) FROM {table_name} GROUP BY 1"
        return all(fleet.query_rows(site, query) == [("north", row_count)] for site in ["hq", *SITES])

    wait_until(have_all_rows, f"every site has {row_count=} corrected rows")
    stop_server(fleet, "watch")


run_scenario(insert_during_migration)
