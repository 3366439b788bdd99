#!/usr/bin/env python3
"""SCHEMA-5: a migration that empties and refills a lookup table must give the rows plain SQLite's keys.

Trigger: the application has once deleted the table's last row. The refilled rows then get the keys 4 and 5 instead of
1 and 2, and no job finds its state, on every site. With `--autoincrement` the table declares AUTOINCREMENT and the file
resets `sqlite_sequence`. The control deletes no row beforehand. A refusal that publishes nothing also passes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.migrations import query_plain_sqlite
from fleet import Fleet, run_scenario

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
    fleet.publish_with_key_policy(RESEED_SQL, "REUSE ON state")
    fleet.sync_all()
    fleet.check_all_devices(STATE_QUERY, query_plain_sqlite([SCHEMA_SQL, delete_sql, RESEED_SQL], STATE_QUERY))


run_scenario(reseed_after_delete)
