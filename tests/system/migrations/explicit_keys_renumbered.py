#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-8: a migration inserts 40,000 rows with explicit consecutive keys above 2^32. Each row keeps its key.

The control inserts 1,000 rows.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.large_data import format_series, try_publish_migration


def insert_explicit_keys(fleet: Fleet, is_control: bool) -> None:
    row_count = 1_000 if is_control else 40_000
    fleet.start_headquarters(
        f"""CREATE TABLE job(id INTEGER PRIMARY KEY, address TEXT);
        {format_series(row_count)} INSERT INTO job SELECT {2**32} + i, 'street ' || i FROM series;
        CREATE TABLE job_site(job_id INTEGER PRIMARY KEY, address TEXT);
        INSERT INTO job_site SELECT min(id), address FROM job"""
    )
    fleet.add_devices("a")
    if try_publish_migration(fleet, "INSERT OR IGNORE INTO job_site SELECT id, address FROM job;"):
        fleet.sync_all()
        fleet.check_all_devices(
            "SELECT count(*) FROM job JOIN job_site ON job_id = id AND job_site.address = job.address", [(row_count,)]
        )


run_scenario(insert_explicit_keys)
