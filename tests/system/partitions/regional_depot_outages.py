#!/usr/bin/env python3
"""Eight depots with overlapping partitions keep every transaction whole while they are killed under load."""

import itertools
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.partitions import start_regional_fleet
from support.regional_depots import add_regional_depot, join_site
from support.sync_processes import start_command

DEPOTS = {
    "north-1": "northland",
    "north-2": "northland",
    "south-1": "southland",
    "east-1": "eastland",
    "north-south": "northland,southland",
    "south-east": "southland,eastland",
    "north-east": "northland,eastland",
}
LAPTOPS = {"north-van": "northland", "south-van": "southland", "border-van": "northland,eastland"}
PARTITIONS_BY_SITE = {
    site: names.split(",") for site, names in (DEPOTS | LAPTOPS | {"hq": "northland,southland,eastland"}).items()
}
AUTHORS = [*LAPTOPS, "hq"]
IDS_PER_AUTHOR = 1_000_000
OUTAGE_COUNT = 4
OUTAGE_DURATION_S = 4


def write_transactions(fleet: Fleet, author: str, stop_event: threading.Event) -> list[int]:
    """Insert one id into `part` and each partition of `author` per transaction, and return the committed ids."""
    row_ids = itertools.count((1 + AUTHORS.index(author)) * IDS_PER_AUTHOR)
    committed_ids = []
    with fleet.open_database(author) as connection:
        while not stop_event.wait(0.1):
            row_id = next(row_ids)
            connection.execute("BEGIN IMMEDIATE")
            connection.execute("INSERT INTO part VALUES (?, NULL)", (row_id,))
            for region in PARTITIONS_BY_SITE[author]:
                connection.execute("INSERT INTO job VALUES (?, ?, 'new')", (region, row_id))
            connection.execute("COMMIT")
            committed_ids.append(row_id)
    return committed_ids


def read_checked_ids(fleet: Fleet, site: str) -> list[int]:
    """Return the ids that `site` shows, after checking that they are whole transactions in commit order."""
    sql = "SELECT id, '' FROM part UNION ALL SELECT id, region FROM job"
    rows = {row for row in fleet.query_rows(site, sql) if row[0] >= IDS_PER_AUTHOR}
    row_ids = sorted({row_id for row_id, _ in rows})
    expected_rows = set()
    for author_number, group in itertools.groupby(row_ids, lambda row_id: row_id // IDS_PER_AUTHOR):
        regions = {"", *PARTITIONS_BY_SITE[AUTHORS[author_number - 1]]} & {"", *PARTITIONS_BY_SITE[site]}
        expected_rows.update(itertools.product(range(author_number * IDS_PER_AUTHOR, max(group) + 1), regions))
    check_equal(sorted(rows ^ expected_rows), [], f"the missing or foreign rows of {site}")
    return row_ids


def observe_sites(fleet: Fleet, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.2):
        for site in PARTITIONS_BY_SITE:
            read_checked_ids(fleet, site)


def run_outages(fleet: Fleet) -> None:
    generator = random.Random(1)
    for index in range(OUTAGE_COUNT):
        depots = generator.sample(list(DEPOTS), 3) + (["hq"] if index % 2 else [])
        for depot in depots:
            fleet.kill_server(depot)
        time.sleep(OUTAGE_DURATION_S)
        for depot in depots:
            fleet.start_server(depot)


def run_regional_depot_outages(fleet: Fleet, _is_control: bool) -> None:
    start_regional_fleet(fleet, **{site: names.replace(",", ";") for site, names in LAPTOPS.items()})
    for depot, partitions in DEPOTS.items():
        add_regional_depot(fleet, depot, partitions)
    for laptop in LAPTOPS:
        join_site(fleet, laptop)
        start_command(fleet, f"{laptop}-watch", "sync", laptop, "--watch")

    stop_event = threading.Event()
    with fleet.suspend_barrier(), ThreadPoolExecutor(len(AUTHORS) + 1) as executor:
        writers = [executor.submit(write_transactions, fleet, author, stop_event) for author in AUTHORS]
        observer = executor.submit(observe_sites, fleet, stop_event)
        try:
            run_outages(fleet)
        finally:
            stop_event.set()
        observer.result()
        expected_ids = [row_id for writer in writers for row_id in writer.result()]
        for site in PARTITIONS_BY_SITE:
            wait_until(lambda name=site: read_checked_ids(fleet, name) == expected_ids, f"{site} has every transaction")
    print(f"{len(expected_ids)} transactions reached {len(PARTITIONS_BY_SITE)} sites")


run_scenario(run_regional_depot_outages)
