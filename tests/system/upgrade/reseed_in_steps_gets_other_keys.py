#!/usr/bin/env python3
"""SCHEMA-5: migrations that empty and refill a lookup table must give the rows plain SQLite's keys.

Triggers, one per option:
- default: the application has once deleted the last row, and the first refilled row has an explicit key;
- `--two-files`: one file empties the table and the next one refills it;
- with a `keyword`: a laptop has inserted the largest key of an AUTOINCREMENT table, which must not be reused.
The control refills in one file without an explicit key, or inserts the largest key at headquarters.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import query_plain_sqlite
from fleet import HEADQUARTERS, LAUNCHER, Fleet, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY {0}, name TEXT);
INSERT INTO state(name) VALUES ('open'), ('done'), ('obsolete');
"""
CLEAR_SQL = "DELETE FROM state;"
INSERT_SQL = "INSERT INTO state(name) VALUES ('Open'), ('Done');"
STATE_QUERY = "SELECT id, name FROM state ORDER BY id"


def reseed_in_steps(fleet: Fleet, is_control: bool, keyword: str = "", release: str = "") -> None:
    fleet.launcher = get_previous_launcher(release) if release else LAUNCHER
    schema_sql = SCHEMA_SQL.format(keyword)
    fleet.start_headquarters(schema_sql)
    if release:
        fleet.kill_server("hq")
        fleet.launcher = LAUNCHER
        fleet.start_server("hq")
    fleet.add_devices("laptop")
    author, edit_sql, migrations = "laptop", "DELETE FROM state WHERE id = 3", [CLEAR_SQL + INSERT_SQL]
    if keyword:
        author, edit_sql = HEADQUARTERS if is_control else "laptop", "INSERT INTO state VALUES (4, 'paused')"
    elif "--two-files" in sys.argv:
        edit_sql, migrations = "", migrations if is_control else [CLEAR_SQL, INSERT_SQL]
    elif not is_control:
        migrations = [CLEAR_SQL + "INSERT INTO state VALUES (1, 'Unknown');" + INSERT_SQL]
    fleet.execute_sql(author, edit_sql)
    fleet.sync_all()
    for migration_sql in migrations:
        if migration_sql == CLEAR_SQL or (keyword and not release):
            fleet.publish_migration(migration_sql)
        else:
            fleet.publish_with_key_policy(migration_sql, "CONTINUE ON state" if keyword else "REUSE ON state")
    fleet.sync_all()
    fleet.check_all_devices(STATE_QUERY, query_plain_sqlite([schema_sql, edit_sql, *migrations], STATE_QUERY))


if __name__ == "__main__":
    run_scenario(reseed_in_steps)
