#!/usr/bin/env python3
"""A laptop that keeps saving pauses its writes and reaches its pin (docs/late-edits.md, "The write pause").

The first corrected file uses `job`, in which a laptop that stays pinned to version 1 keeps saving. The second uses
`visit`, in which the upgrading laptop keeps saving. Trigger: its pin is raised to 3. In the control it is removed.
"""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.sync_processes import start_command
from support.write_pauses import BACKFILL_SQL, SCHEMA_SQL

VISIT_SQL = "CREATE TABLE visit(id INTEGER PRIMARY KEY, customer_id INTEGER);"
TABLE_NAMES_BY_SITE = {"old": "job", "upgrading": "visit"}
MIGRATION_TIMEOUT_S = 300


def insert_rows(fleet: Fleet, site: str, stop_event: threading.Event) -> None:
    with fleet.open_database(site) as connection:
        connection.execute("PRAGMA busy_timeout = 600000")
        while not stop_event.wait(0.05):
            connection.execute(f"INSERT INTO {TABLE_NAMES_BY_SITE[site]}(customer_id) VALUES (1)")


def raise_pin_while_saving(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL + VISIT_SQL)
    fleet.add_devices(*TABLE_NAMES_BY_SITE)
    for site in fleet.devices:
        fleet.run_command("pin", site, 1)
        start_command(fleet, site, "sync", site, "--watch")
    fleet.publish_migration(BACKFILL_SQL)
    fleet.publish_migration(BACKFILL_SQL.replace("job", "visit"))

    stop_event = threading.Event()
    with ThreadPoolExecutor(2) as executor:
        clients = [executor.submit(insert_rows, fleet, site, stop_event) for site in fleet.devices]
        try:
            wait_until(lambda: bool(fleet.query_rows("upgrading", "SELECT 1 FROM job")), "the laptop merges a job")
            fleet.run_command(*(("unpin", "upgrading") if is_control else ("pin", "upgrading", 3)))
            wait_until(
                lambda: fleet.query_rows("upgrading", VERSION_QUERY) == [(3,)],
                "site=upgrading reaches version=3",
                MIGRATION_TIMEOUT_S,
            )
        finally:
            stop_event.set()
        for client in clients:
            client.result()


run_scenario(raise_pin_while_saving)
