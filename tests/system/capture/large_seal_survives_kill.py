#!/usr/bin/env python3
"""OPS-1: a sync is killed while it stores a large batch. Two concurrent syncs then deliver it and leave no orphan."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.sync_processes import start_command

ORPHAN_SQL = "SELECT count(*) FROM _syncline_body WHERE body_id NOT IN (SELECT body_id FROM _syncline_sealed)"
PHOTO_SQL = "SELECT id, length(content), substr(content, -16) FROM photo"


def kill_large_seal(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB)")
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO photo(content) VALUES (randomblob(3000000));" * 30)
    if not is_control:
        start_command(fleet, "a", "sync", "a", "--watch")
        wait_until(lambda: fleet.query_rows("a", "SELECT 1 FROM _syncline_body LIMIT 1"), "a stores a part of the body")
        fleet.kill_server("a")  # The trigger.
        print("orphans after the kill:", fleet.query_rows("a", ORPHAN_SQL))
    fleet.execute_sql("a", "INSERT INTO photo(content) VALUES (x'01')")
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(fleet.sync_device, ["a", "a"]))
    check_equal(fleet.query_rows("a", ORPHAN_SQL), [(0,)], "parts of bodies without a batch")
    expected_rows = fleet.query_rows("a", PHOTO_SQL)
    wait_until(lambda: fleet.query_rows("hq", PHOTO_SQL) == expected_rows, "hq has every photo")


run_scenario(kill_large_seal)
