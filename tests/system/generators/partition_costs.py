#!/usr/bin/env python3
"""Measure a laptop with one region, in fleets with different numbers of regions of equal size and traffic."""

import argparse
import contextlib
import json
import resource
import sqlite3
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, wait_until
from support.sync_processes import Proxy, format_series

ROW_BYTES = 250
LAPTOP_REGION = "r0001"
REGION_SQL = f"SELECT * FROM job WHERE region = '{LAPTOP_REGION}'"


def create_database(path: Path, regions: list[str], row_count: int) -> None:
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        connection.execute(
            "CREATE TABLE job(region TEXT NOT NULL, id INTEGER NOT NULL, state TEXT, notes TEXT, PRIMARY KEY(region, id))"
        )
        connection.executemany(
            "INSERT INTO job "
            + format_series(row_count)
            + "SELECT ?, value, hex(randomblob(8)), hex(randomblob(100)) FROM series",
            [(region,) for region in regions],
        )


def write_edits(fleet: Fleet, regions: list[str], row_count: int, edit_count: int) -> None:
    """Update about `edit_count` rows of each region at headquarters, in one transaction for each region."""
    with fleet.open_database("hq") as connection:
        for region in regions:
            connection.execute(
                "UPDATE job SET state = hex(randomblob(8)) WHERE region = ? AND id % ? = 0",
                (region, max(1, row_count // edit_count)),
            )
    wait_until(lambda: fleet.get_status("hq")["pending_edit_count"] == 0, "headquarters has logged its edits", 900)


def measure_command(fleet: Fleet, proxy: Proxy, command: str, site: str, *arguments: object) -> dict[str, object]:
    start_usage, start_byte_count = resource.getrusage(resource.RUSAGE_CHILDREN), proxy.byte_counts["download"]
    start_seconds = time.monotonic()
    fleet.run_command(command, site, *arguments)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return {
        "command": command,
        "wall_seconds": round(time.monotonic() - start_seconds, 2),
        "cpu_seconds": round(usage.ru_utime + usage.ru_stime - start_usage.ru_utime - start_usage.ru_stime, 2),
        "received_bytes": proxy.byte_counts["download"] - start_byte_count,
        "written_bytes": 512 * (usage.ru_oublock - start_usage.ru_oublock),
        "file_bytes": sum(path.stat().st_size for path in (fleet.root / site).rglob("*") if path.is_file()),
    }


@contextlib.contextmanager
def start_fleet(regions: list[str], row_count: int) -> Iterator[tuple[Fleet, Proxy]]:
    with tempfile.TemporaryDirectory() as root:
        fleet = Fleet(Path(root))
        create_database(fleet.root / "base.db", regions, row_count)
        fleet.run_command("init", "hq", "--from", fleet.root / "base.db", "--partition-column", "region")
        (fleet.root / "base.db").unlink()
        try:
            fleet.start_server("hq")
            yield fleet, Proxy(fleet.addresses["hq"])
        finally:
            fleet.kill_server("hq")


def measure_join(fleet: Fleet, proxy: Proxy, site: str) -> dict[str, object]:
    credentials = fleet.root / f"{site}.credentials"
    options = ["--name", site, "--partitions", LAPTOP_REGION, "--depot", proxy.address, "--output", credentials]
    fleet.run_command("enroll", "hq", *options)
    return measure_command(fleet, proxy, "join", site, "--credentials", credentials)


def measure_sync(fleet: Fleet, proxy: Proxy, site: str) -> dict[str, object]:
    result = measure_command(fleet, proxy, "sync", site, "--depot", proxy.address)
    check_true(fleet.query_rows(site, "SELECT * FROM job") == fleet.query_rows("hq", REGION_SQL), f"the rows of {site}")
    return result


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--regions", type=int, nargs="+", default=[1, 120, 1000])
    parser.add_argument("--region-megabytes", type=float, default=20, help="the disk needs twice this for each region")
    parser.add_argument("--edits", type=int, default=4000, help="in each region")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    row_count = int(options.region_megabytes * 1e6 / ROW_BYTES)
    region_lists = [[f"r{number:04}" for number in range(1, count + 1)] for count in options.regions]
    with contextlib.ExitStack() as stack:
        fleets = [(regions, *stack.enter_context(start_fleet(regions, row_count))) for regions in region_lists]

        def measure_alternately(measure: Callable[[Fleet, Proxy, str], dict[str, object]]) -> None:
            for index in range(options.repeats):
                for regions, fleet, proxy in fleets:
                    result = measure(fleet, proxy, f"laptop{index}")
                    print(json.dumps({"region_count": len(regions), **result}), flush=True)

        measure_alternately(measure_join)
        for regions, fleet, _ in fleets:
            write_edits(fleet, regions, row_count, options.edits)
        measure_alternately(measure_sync)


run_benchmark()
