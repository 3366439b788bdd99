#!/usr/bin/env python3
"""P1: a copy that Syncline creates must assign keys above those that its original has assigned.

The original's counter is set to the result of several random steps. The control creates no copy.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario


def insert_job(fleet: Fleet, site: str) -> int:
    fleet.execute_sql(site, "INSERT INTO job DEFAULT VALUES")
    return fleet.query_rows(site, "SELECT max(id) FROM job")[0][0]


def insert_on_known_copies(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a")
    backup_file, snapshot_file = fleet.root / "a.backup", fleet.root / "a.snapshot"
    insert_job(fleet, "a")
    fleet.sync_device("a")
    fleet.run_command("backup", "a", backup_file)
    fleet.run_command("snapshot", "a", snapshot_file)
    overlapping_copies = []
    for counter, command, site, arguments in [
        (2**39, "restore", "restored", [backup_file]),
        (2**40, "join", "joined", ["--credentials", fleet.root / "a.credentials", "--snapshot", snapshot_file]),
        (2**46, "restore", "a", [backup_file]),
    ]:
        fleet.execute_sql("a", f"UPDATE sqlite_sequence SET seq = {counter} WHERE name = 'job'")
        original_key = insert_job(fleet, "a")
        fleet.execute_sql("a", f"DELETE FROM job WHERE id = {original_key}")
        fleet.sync_device("a")
        if not is_control:
            fleet.run_command(command, site, *arguments)
        if insert_job(fleet, "a" if is_control else site) <= original_key:
            overlapping_copies.append(f"{command} {site}")
    check_equal(overlapping_copies, [], "copies that assign in the key range of their original")


run_scenario(insert_on_known_copies)
