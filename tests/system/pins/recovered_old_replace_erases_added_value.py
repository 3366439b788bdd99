#!/usr/bin/env python3
"""N3: an old application's REPLACE keeps an added column, also if its batch is recovered from the tables.

Another site has set the column, and the pinned laptop has not received that value. Trigger: the sealed batch of the
REPLACE is damaged beyond its parity before the push. In the control it stays intact.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario, wait_until
from support.sync_processes import start_command, try_sync

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, photo BLOB); INSERT INTO job VALUES (1, NULL);"
PAGE_SQL = "SELECT pgoffset, pgsize FROM dbstat WHERE name = '_syncline_body' AND pagetype = 'overflow' ORDER BY path"


def damage_sealed_replace(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("new", "old")
    fleet.run_command("pin", "old", 1)
    fleet.publish_migration("PRAGMA syncline_compatible_from = 1; ALTER TABLE job ADD priority INTEGER;")
    fleet.sync_all()
    fleet.execute_sql("new", "UPDATE job SET priority = 5")
    fleet.execute_sql("old", "INSERT OR REPLACE INTO job(id, photo) VALUES (1, randomblob(100000))")
    with contextlib.closing(sqlite3.connect(fleet.root / "hq/log.db", timeout=60)) as log:
        log.execute("BEGIN IMMEDIATE")  # The depot cannot store the push.
        start_command(fleet, "sync", "sync", "old")
        wait_until(lambda: bool(fleet.query_rows("old", PAGE_SQL)), "old seals its edit")
        for name in "sync", "hq":
            fleet.kill_server(name)
    fleet.execute_sql("old", "PRAGMA wal_checkpoint(TRUNCATE)")
    pages = fleet.query_rows("old", PAGE_SQL)
    if not is_control:
        with open(fleet.root / "old/data.db", "r+b") as database_file:
            for offset, size in pages[::2]:
                database_file.seek(offset + 4)
                database_file.write(bytes(size - 4))
    fleet.start_server("hq")
    for site in "old", "old", "new", "old":
        try_sync(fleet, site)
    fleet.check_all_devices("SELECT length(photo), priority FROM job", [(100000, 5)])


run_scenario(damage_sealed_replace)
