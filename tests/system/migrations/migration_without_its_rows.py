#!/usr/bin/env python3
"""SCHEMA-2, OPS-15: after `migrate` exits, a laptop that syncs with a depot must not show half of the migration."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.depot_links import wait_for_depot_links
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


def migrate_without_server(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_depot("north")
    fleet.add_depot("south")
    fleet.add_devices("a")
    wait_for_depot_links(fleet)
    fleet.sync_device("a", "north")
    if not is_control:
        fleet.kill_server("hq")
    write_migration(fleet, MIGRATION)
    fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)  # A fix may refuse.
    fleet.sync_all("north")
    status = fleet.get_status("a")
    summary = {name: status[name] for name in ("schema_version", "quarantined_edit_count", "sync_problem", "warnings")}
    check_equal(fleet.query_rows("a", QUERY), [("P1", 10), ("P2", 20)], f"a after two complete rounds with {summary}")


run_scenario(migrate_without_server)
