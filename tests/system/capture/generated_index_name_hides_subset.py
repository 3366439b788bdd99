#!/usr/bin/env python3
"""SCHEMA-5, MERGE-7: a CREATE UNIQUE INDEX IF NOT EXISTS with a name that is free in SQLite is enforced or refused.

Trigger: it has the name of a generated index and a subset of its columns. The control has another name.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario


def insert_duplicates(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE user(id INTEGER PRIMARY KEY, team, email, UNIQUE(team, email))")
    index_name = "user_email" if is_control else "unique_user_team_email"
    path = fleet.root / "migrations/V2__index.sql"
    path.write_text(f"CREATE UNIQUE INDEX IF NOT EXISTS {index_name} ON user(email);")
    if fleet.run_command("migrate", HEADQUARTERS, path.parent, "--yes", expected_code=None).returncode == 0:
        fleet.run_command("sql", HEADQUARTERS, "INSERT OR IGNORE INTO user VALUES (1, 1, 'a'), (2, 2, 'a')")
        check_equal(fleet.query_rows(HEADQUARTERS, "SELECT id FROM user"), [(1,)], "keys of user")


run_scenario(insert_duplicates)
