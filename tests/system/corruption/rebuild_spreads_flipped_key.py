#!/usr/bin/env python3
"""P1, P9: a snapshot with a flipped bit in a key must not silently remove the last intact copies of that row.

Trigger: one bit of a TEXT key flips at headquarters before the devices rebuild from its snapshot.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.row_history import check_rebuilt
from fleet import Fleet, check_equal, check_true, run_scenario
from support.clocks import stop_server
from support.sync_processes import try_sync

SCHEMA_SQL = "CREATE TABLE part(id TEXT PRIMARY KEY, quantity) WITHOUT ROWID; INSERT INTO part VALUES ('valve-2', 5);"


def load_damaged_key(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a", "b")
    fleet.sync_all("north")
    for depot in "north", "hq":
        stop_server(fleet, depot)
    if not is_control:
        fleet.query_rows("hq", "PRAGMA wal_checkpoint(TRUNCATE)")
        database_file = fleet.root / "hq/data.db"
        database_file.write_bytes(database_file.read_bytes().replace(b"valve-2", b"valve-3"))
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    for site in fleet.devices:
        exit_codes = [try_sync(fleet, site).returncode for _ in range(2)]
        check_rebuilt(fleet, site)
        keys = fleet.query_rows(site, "SELECT id FROM part UNION ALL SELECT row_key FROM syncline_differences")
        check_true("valve-2" in str(keys), f"site={site} shows or lists keys={keys}, with exit_codes={exit_codes}")
    fleet.run_command("compare", "a", "--keep", "site", expected_code=None)
    for site in "a", "b":
        try_sync(fleet, site)
    fleet.sync_all()
    check_equal(fleet.query_rows("b", "SELECT quantity FROM part WHERE id = 'valve-2'"), [(5,)], "restored quantity")


run_scenario(load_damaged_key)
