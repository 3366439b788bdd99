#!/usr/bin/env python3
"""P1, P7, SCHEMA-2: restoring headquarters right after a key change must not empty the table on every site."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.migrations import write_migration

SCHEMA = """
CREATE TABLE part(id INTEGER PRIMARY KEY, code TEXT NOT NULL, stock INTEGER);
INSERT INTO part VALUES (1, 'P1', 10), (2, 'P2', 20);
"""
MIGRATION = """
CREATE TABLE new_part(code TEXT PRIMARY KEY, stock INTEGER);
INSERT INTO new_part SELECT code, stock FROM part;
DROP TABLE part;
ALTER TABLE new_part RENAME TO part;
"""
QUERY = "SELECT code, stock FROM part ORDER BY code"
EXPECTED_ROWS = [("P1", 10), ("P2", 20), ("P3", 30)]


def restore_after_publication(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_depot("north")
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO part VALUES (3, 'P3', 30)")
    fleet.sync_device("a", "north")
    wait_until(lambda: fleet.query_rows("hq", QUERY) == EXPECTED_ROWS, "hq has the insert")
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.kill_server("hq")
    write_migration(fleet, MIGRATION)
    fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)  # A fix may refuse.
    if not is_control:  # Headquarters loses its disk before `serve` runs again.
        shutil.rmtree(fleet.root / "hq")
        fleet.run_command("restore", "hq", fleet.root / "hq.backup")
    fleet.start_server("hq")
    for depot in ("north", "hq", "north", "hq"):
        fleet.sync_device("a", depot)
    rows_by_site = {site: fleet.query_rows(site, QUERY) for site in ("hq", "north", "a")}
    check_equal(rows_by_site, dict.fromkeys(rows_by_site, EXPECTED_ROWS), QUERY)


run_scenario(restore_after_publication)
