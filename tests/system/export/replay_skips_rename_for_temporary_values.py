#!/usr/bin/env python3
"""R6, M5: `syncline sql` follows a renamed column for every statement of an export, as docs/conflicts.md says.

Trigger: sealed edits exchange two UNIQUE values, and a migration renames that column. The control renames another.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.recovery import run_sql_file

SCHEMA_SQL = """
CREATE TABLE van(id INTEGER PRIMARY KEY, driver TEXT UNIQUE, note TEXT);
INSERT INTO van VALUES (1, 'ana', NULL), (2, 'ben', NULL);
"""
SWAP_SQL = """
UPDATE van SET driver = NULL WHERE id = 1;
UPDATE van SET driver = 'ana' WHERE id = 2;
UPDATE van SET driver = 'ben' WHERE id = 1;
"""


def replay_swap_after_rename(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    fleet.add_depot("north")
    fleet.sync_device("laptop", "north")
    fleet.execute_sql("laptop", SWAP_SQL)
    fleet.kill_server(HEADQUARTERS)
    fleet.run_command("sync", "laptop", "--depot", fleet.addresses["north"], expected_code=None)
    fleet.kill_server("north")  # The depot is lost with the edits.
    fleet.start_server(HEADQUARTERS)
    fleet.run_command("revoke", HEADQUARTERS, "north", "--key-destroyed")
    fleet.publish_migration(f"ALTER TABLE van RENAME {'note' if is_control else 'driver'} TO renamed;")
    script_file = fleet.root / "unsent.sql"
    fleet.run_command("export", "laptop", script_file, "--unreplicated")
    result = run_sql_file(fleet, HEADQUARTERS, script_file)
    rows = fleet.query_rows(HEADQUARTERS, "SELECT * FROM van ORDER BY id")
    check_equal(rows, [(1, "ben", None), (2, "ana", None)], f"the vans, with stderr={result.stderr!r}")


run_scenario(replay_swap_after_rename)
