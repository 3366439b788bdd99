#!/usr/bin/env python3
"""Headquarters lists the late values that a file drops or replaces, also if a copy of their site has synced later ones (P11, L2).

Ana's laptop goes missing with unsent edits, and her backup is restored on a spare. Trigger: the spare syncs an edit of
another row before version 2 drops one of her columns and overwrites the other. Then the laptop is found and syncs.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.migrations import wait_for_corrections

SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT, price INTEGER, shelf TEXT);
INSERT INTO part VALUES (1, 'valve', 100, NULL), (2, 'pump', 100, NULL);
"""
MIGRATION_SQL = "ALTER TABLE part DROP shelf; UPDATE part SET price = 120 WHERE id = 1;"


def list_columns(fleet: Fleet, site: str) -> list[str]:
    entries = json.loads(fleet.run_command("review", site, "--json").stdout)["entries"]
    return sorted(entry["column"] for entry in entries)


def sync_found_laptop(fleet: Fleet, is_control: bool, listing_sites: tuple[str, ...] = (HEADQUARTERS,)) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.run_command("backup", "ana", fleet.root / "ana.backup")
    fleet.execute_sql("ana", "UPDATE part SET price = 90, shelf = 'B4' WHERE id = 1")
    fleet.run_command("restore", "spare", fleet.root / "ana.backup")
    if not is_control:
        fleet.execute_sql("spare", "UPDATE part SET name = 'large pump' WHERE id = 2")
    fleet.sync_device("spare")
    wait_for_corrections(fleet, "spare")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM part WHERE id = 1", [(1, "valve", 120)])
    for site in listing_sites:
        check_equal(list_columns(fleet, site), ["price", "shelf"], f"the columns of the listed values at {site=}")


if __name__ == "__main__":
    run_scenario(sync_found_laptop)
