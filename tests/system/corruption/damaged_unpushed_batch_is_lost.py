#!/usr/bin/env python3
"""P1: an unpushed batch is damaged beyond its parity. Its row is intact in the table, and must reach the fleet."""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario, wait_until
from support.clocks import PHOTO_SCHEMA_SQL
from support.sync_processes import start_command, try_sync


PAGE_SQL = "SELECT pgoffset, pgsize FROM dbstat WHERE name = '_syncline_body' AND pagetype = 'overflow' ORDER BY path"


def damage_sealed_batch(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(PHOTO_SCHEMA_SQL)
    fleet.add_devices("a", "b")
    fleet.sync_all()
    fleet.execute_sql("a", "UPDATE photo SET data = randomblob(100000)")
    with contextlib.closing(sqlite3.connect(fleet.root / "hq/log.db", timeout=60)) as log:
        log.execute("BEGIN IMMEDIATE")  # The depot cannot store the push.
        start_command(fleet, "sync", "sync", "a")
        wait_until(lambda: bool(fleet.query_rows("a", PAGE_SQL)), "a seals its edit")
        for name in "sync", "hq":
            fleet.kill_server(name)
    fleet.execute_sql("a", "PRAGMA wal_checkpoint(TRUNCATE)")
    pages = fleet.query_rows("a", PAGE_SQL)
    if not is_control:  # The trigger: every second page is zeroed, except for its pointer to the next.
        with open(fleet.root / "a/data.db", "r+b") as database_file:
            for offset, size in pages[::2]:
                database_file.seek(offset + 4)
                database_file.write(bytes(size - 4))
    fleet.start_server("hq")
    for site in "a", "a", "b":
        try_sync(fleet, site)
    fleet.check_all_devices("SELECT length(data) FROM photo", [(100000,)])


run_scenario(damage_sealed_batch)
