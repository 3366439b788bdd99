#!/usr/bin/env python3
"""SCHEMA-5: a migration that empties and refills a lookup table must give the rows plain SQLite's keys.

Trigger: the application has once deleted the table's last row. The refilled rows then get the keys 4 and 5 instead of
1 and 2, and no job finds its state, on every site. With `--autoincrement` the table declares AUTOINCREMENT and the file
resets `sqlite_sequence`. The control deletes no row beforehand. A refusal that publishes nothing also passes.
"""

import sys

from support import query_plain_sqlite, write_migration
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario

IS_AUTOINCREMENT = "--autoincrement" in sys.argv
SCHEMA_SQL = f"""
CREATE TABLE state(id INTEGER PRIMARY KEY {'AUTOINCREMENT' if IS_AUTOINCREMENT else ''}, name TEXT);
CREATE TABLE job(id INTEGER PRIMARY KEY, state_id INTEGER);
INSERT INTO state(name) VALUES ('open'), ('done'), ('obsolete');
INSERT INTO job VALUES (1, 2);
"""
RESEED_SQL = f"""
DELETE FROM state;
{"DELETE FROM sqlite_sequence WHERE name = 'state';" if IS_AUTOINCREMENT else ""}
INSERT INTO state(name) VALUES ('Open'), ('Done');
"""
STATE_QUERY = "SELECT state.id, name, job.id FROM state LEFT JOIN job ON state.id = state_id ORDER BY 1"


def reseed_after_delete(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("laptop")
    delete_sql = "" if is_control else "DELETE FROM state WHERE name = 'obsolete'"
    fleet.execute_sql("laptop", delete_sql)
    fleet.sync_all()
    write_migration(fleet, RESEED_SQL)
    if fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None).returncode:
        check_equal(fleet.get_status(HEADQUARTERS)["latest_schema_version"], 1, "latest_schema_version after a refusal")
        return
    fleet.sync_all()
    fleet.check_all_devices(STATE_QUERY, query_plain_sqlite([SCHEMA_SQL, delete_sql, RESEED_SQL], STATE_QUERY))


run_scenario(reseed_after_delete)
