#!/usr/bin/env python3
"""Measure how long returning laptops wait for headquarters' corrections, and what those cost headquarters.

The first, middle and last laptop repeat `sync` until they are on version 2. The others disconnect after their push.
The expected rows are plain SQLite's: the edits, and then the file. SYNCLINE names the launcher, and TMPDIR the disk.
"""

import argparse
import bisect
import contextlib
import itertools
import json
import os
import random
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, wait_until
from support.sync_processes import format_series, read_cpu_time_s, start_command

Edit = tuple[str, tuple[object, ...]]

STATES = ["travelling", "working", "done", "billed"]
SAVE_INTERVAL_S = 5
SCHEMA_SQL = """
PRAGMA journal_mode = WAL;
CREATE TABLE probe(id INTEGER PRIMARY KEY, saved_at REAL);
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT, region TEXT);
CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER REFERENCES customer, state TEXT, title TEXT,
  street TEXT, minutes INTEGER);
CREATE INDEX job_customer ON job(customer_id);
INSERT INTO customer {customers} SELECT value, 'Customer ' || value, 'region-' || (value % 120) FROM series;
INSERT INTO job {jobs} SELECT value, value * 7919 % {customer_count} + 1, iif(value % 3, 'new', 'planned'),
  'Service pump ' || hex(randomblob(6)), (value * 31 % 250000) || ' Mill Road', value % 480 FROM series;
INSERT INTO job VALUES (-1, 1, 'parked', '', '', 0), (-2, 1, 'new', '', '', 0);
"""
# Each file, with the queries that compare its result.
MIGRATIONS = {
    "lookup": (
        """CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
        INSERT INTO state(code) SELECT DISTINCT state FROM job;
        ALTER TABLE job ADD state_id INTEGER REFERENCES state;
        UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
        ALTER TABLE job DROP state;""",
        "SELECT job.id, customer_id, code, title, minutes FROM job LEFT JOIN state ON state.id = state_id ORDER BY 1",
        "SELECT code FROM state ORDER BY 1",
    ),
    "backfill": (
        """ALTER TABLE job ADD region TEXT;
        UPDATE job SET region = (SELECT region FROM customer WHERE id = job.customer_id);""",
        "SELECT * FROM job ORDER BY 1",
    ),
    "extraction": (
        """CREATE TABLE job_time(id INTEGER PRIMARY KEY, job_id INTEGER NOT NULL REFERENCES job, minutes INTEGER);
        INSERT INTO job_time(job_id, minutes) SELECT id, minutes FROM job;
        CREATE INDEX job_time_job ON job_time(job_id);
        ALTER TABLE job DROP minutes;""",
        "SELECT * FROM job ORDER BY 1",
        "SELECT job_id, minutes FROM job_time ORDER BY 1",
    ),
}
# With --yields, the correction of this late edit would refer to a lookup row that the new schema has deleted.
YIELDING_SQL = "UPDATE job SET state = 'parked' WHERE id = -2"
NEW_SCHEMA_SQL = "DELETE FROM job WHERE id = -1; DELETE FROM state WHERE code = 'parked'"


def generate_edits(options: argparse.Namespace, laptop_index: int, zipf_weights: list[float]) -> list[Edit]:
    """Return 20% inserts and 80% updates. Half of the updates follow a Zipf distribution that all laptops share."""
    generator = random.Random(options.seed * 100_000 + laptop_index)
    edits: list[Edit] = []
    for serial in range(laptop_index * options.edit_count + 1, (laptop_index + 1) * options.edit_count + 1):
        rank = bisect.bisect(zipf_weights, generator.random() * zipf_weights[-1])
        key = (rank * 1_000_003 if generator.random() < 0.5 else generator.getrandbits(40)) % options.row_count + 1
        choice = generator.random()
        if choice < 0.2:
            values = (options.row_count + serial, key % (options.row_count // 20) + 1, f"Call-out {serial}")
            edits.append(("INSERT INTO job VALUES (?, ?, 'new', ?, '1 Quay Street', 30)", values))
        elif choice < 0.6:
            values = (generator.choice(STATES), 1000 + serial, key)
            edits.append(("UPDATE job SET state = ?, minutes = ? WHERE id = ?", values))
        else:
            edits.append(("UPDATE job SET title = ? WHERE id = ?", (f"Edited {serial}", key)))
    return edits


def open_file(path: Path) -> contextlib.closing[sqlite3.Connection]:
    return contextlib.closing(sqlite3.connect(path, timeout=600))


def apply_edits(path: Path, edits: list[Edit]) -> None:
    with open_file(path) as connection, connection:
        for sql, parameters in edits:
            connection.execute(sql, parameters)


def read_status(fleet: Fleet, site: str, column: str) -> int:
    return fleet.query_rows(site, f"SELECT {column} FROM syncline_status")[0][0]


def read_usage(process: subprocess.Popen) -> tuple[float, float]:
    """Return the CPU seconds of `process`, and the megabytes that it has passed to write calls."""
    written_bytes = int(Path(f"/proc/{process.pid}/io").read_text().split("wchar:")[1].split()[0])
    return read_cpu_time_s(process), written_bytes / 1e6


def is_process_idle(process: subprocess.Popen) -> bool:
    initial_cpu_s = read_cpu_time_s(process)
    time.sleep(2)
    return read_cpu_time_s(process) - initial_cpu_s < 0.4


def push_edits(fleet: Fleet, site: str) -> None:
    start_command(fleet, site, "sync", site)
    wait_until(lambda: read_status(fleet, site, "pending_edit_count") == 0, f"{site} pushes its edits", 120)
    fleet.kill_server(site)
    shutil.rmtree(fleet.root / site)


def measure_wait(fleet: Fleet, site: str, options: argparse.Namespace, is_working: bool) -> dict[str, object]:
    """Sync `site` until it has migrated, while its application saves to `probe`, or to `job` if `is_working`."""
    start_s, slowest_save_s, save_count = time.monotonic(), 0.0, 0
    process = start_command(fleet, site, "sync", site, *(["--watch"] if is_working else []))
    with open_file(fleet.root / site / "data.db") as connection:
        while time.monotonic() - start_s < options.timeout_s:
            save_start_s = time.monotonic()
            with connection:
                connection.execute("BEGIN IMMEDIATE")
                slowest_save_s = max(slowest_save_s, time.monotonic() - save_start_s)
                if connection.execute("SELECT schema_version FROM syncline_status").fetchone() == (2,):
                    break
                if is_working and time.monotonic() - start_s >= save_count * SAVE_INTERVAL_S:
                    save_count += 1
                    edit = ("INSERT INTO job VALUES (?, 1, 'new', 'Morning call', '', 5)", (10**9 + save_count,))
                    connection.execute(*edit)
                    apply_edits(fleet.root / "plain.db", [edit])
                else:
                    connection.execute("INSERT INTO probe(saved_at) VALUES (?)", (time.time(),))
            if process.poll() is not None:
                process = start_command(fleet, site, "sync", site)
            time.sleep(0.3)
    wait_s = time.monotonic() - start_s
    fleet.kill_server(site)
    version = read_status(fleet, site, "schema_version")
    return {"site": site, "version": version, "wait_s": round(wait_s, 1), "slowest_save_s": round(slowest_save_s, 1)}


def prepare_fleet(fleet: Fleet, options: argparse.Namespace, laptops: list[str]) -> None:
    """Give each of `laptops` its offline edits, publish the file, and wait until headquarters is idle."""
    plain_file, customer_count = fleet.root / "plain.db", options.row_count // 20
    with open_file(plain_file) as connection:
        series = {"customers": format_series(customer_count), "jobs": format_series(options.row_count)}
        connection.executescript(SCHEMA_SQL.format(customer_count=customer_count, **series))
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, options.headquarters_cores or cores)
    fleet.start_headquarters(base_database=plain_file)
    os.sched_setaffinity(0, cores)
    fleet.add_devices("migrated")
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(fleet.add_devices, laptops))
    zipf_weights = list(itertools.accumulate(1 / rank for rank in range(1, options.row_count + 1)))
    for index, site in enumerate(laptops):
        edits = generate_edits(options, index, zipf_weights)
        apply_edits(fleet.root / site / "data.db", edits)
        apply_edits(plain_file, edits)
    fleet.publish_migration(MIGRATIONS[options.migration][0])
    if options.yields:
        fleet.execute_sql(laptops[0], YIELDING_SQL)
        fleet.sync_device("migrated")
        fleet.execute_sql("migrated", NEW_SCHEMA_SQL)
        fleet.sync_device("migrated")
    wait_until(lambda: is_process_idle(fleet.servers["hq"]), "headquarters has checked the file", 600)


def check_contents(fleet: Fleet, options: argparse.Namespace, laptop: str) -> None:
    file_sql, *queries = MIGRATIONS[options.migration]
    fleet.sync_device(laptop)
    with open_file(fleet.root / "plain.db") as connection:
        connection.executescript(file_sql + (NEW_SCHEMA_SQL if options.yields else ""))
        for query, site in itertools.product(queries, ["hq", laptop]):
            check_true(fleet.query_rows(site, query) == connection.execute(query).fetchall(), f"{site}: {query}")


def run_storm(fleet: Fleet, options: argparse.Namespace) -> None:
    laptops = [f"laptop{index}" for index in range(options.laptop_count)]
    middle_laptop = laptops[len(laptops) // 2]
    prepare_fleet(fleet, options, laptops)
    start_s, start_usage = time.monotonic(), read_usage(fleet.servers["hq"])

    def reconnect_laptop(site: str) -> dict[str, object] | None:
        time.sleep(laptops.index(site) * options.arrival_s)
        if site in (laptops[0], middle_laptop, laptops[-1]):
            return measure_wait(fleet, site, options, options.working and site == middle_laptop)
        return push_edits(fleet, site)

    def measure_headquarters() -> dict[str, float]:
        cpu_s, written_mb = (end - start for start, end in zip(start_usage, read_usage(fleet.servers["hq"])))
        return {"elapsed_s": round(time.monotonic() - start_s), "cpu_s": round(cpu_s), "written_mb": round(written_mb)}

    with ThreadPoolExecutor(len(laptops)) as executor:
        result: dict[str, object] = {"laptops": list(filter(None, executor.map(reconnect_laptop, laptops)))}
    result["until_migrated"] = measure_headquarters()
    deadline_s = time.monotonic() + options.search_timeout_s
    while (edit_count := read_status(fleet, "hq", "uncorrected_edit_count")) and time.monotonic() < deadline_s:
        time.sleep(0.5)
    result["until_listed"] = measure_headquarters() | {"uncorrected_edit_count": edit_count}
    result["listed_count"] = read_status(fleet, "hq", "dropped_value_count")
    print(json.dumps(result), flush=True)
    check_contents(fleet, options, laptops[0])


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--migration", choices=MIGRATIONS, default="lookup")
    parser.add_argument("--row-count", type=int, default=1_000_000)
    parser.add_argument("--laptop-count", type=int, default=25)
    parser.add_argument("--edit-count", type=int, default=20_000, help="late edits of each laptop")
    parser.add_argument("--arrival-s", type=float, default=2, help="seconds between two laptops")
    parser.add_argument("--working", action="store_true", help="the middle laptop inserts a job every 5 s")
    parser.add_argument("--yields", action="store_true", help="one correction of the lookup yields to the new schema")
    parser.add_argument("--headquarters-cores", type=int, nargs="+")
    parser.add_argument("--timeout-s", type=float, default=1200, help="for each laptop's migration")
    parser.add_argument("--search-timeout-s", type=float, default=300, help="for the search for discarded values")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root:
        fleet = Fleet(Path(root))
        try:
            run_storm(fleet, options)
            print("The contents equal plain SQLite's.")
        finally:
            for name in list(fleet.servers):
                fleet.kill_server(name)
            print((fleet.root / "hq.log").read_text(), file=sys.stderr)


run_benchmark()
