#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-14: a migration gives plain SQLite's result, or is refused or reported.

Trigger: a rebuild converts prices to cents, and the file then converts a local total that an UPDATE trigger maintains.
In SQLite, DROP TABLE has removed that trigger. The control drops it explicitly.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, run_scenario

SCHEMA = "CREATE TABLE job(id INTEGER PRIMARY KEY, price INT); INSERT INTO job VALUES (1, 1), (2, 2)"
TOTAL_SQL = """
CREATE TABLE local_total(amount);
INSERT INTO local_total SELECT coalesce(sum(price), 0) FROM job;
CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN
  UPDATE local_total SET amount = amount + new.price - old.price;
END;
"""
REBUILD_SQL = """
CREATE TABLE new_job(id INTEGER PRIMARY KEY, price INT);
INSERT INTO new_job SELECT id, price * 100 FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""
CONVERSION_SQL = "UPDATE local_total SET amount = amount * 100;"


def convert_prices(fleet: Fleet, is_control: bool, changes_key: bool = False) -> None:
    schema_sql, migration_sql = SCHEMA, REBUILD_SQL + CONVERSION_SQL
    if changes_key:
        schema_sql = SCHEMA.replace("INTEGER", "VARCHAR(9)")
        migration_sql = CONVERSION_SQL + REBUILD_SQL.replace("INTEGER", "TEXT").replace("INT);", "INT) STRICT;")
    fleet.start_headquarters(schema_sql)
    fleet.add_devices("a")
    fleet.publish_migration(TOTAL_SQL)
    fleet.sync_all()
    try:
        fleet.publish_migration(("DROP TRIGGER local_update;" if is_control else "") + migration_sql)
    except SetupError as error:
        if is_control or "is refused" not in str(error) and "Fix:" not in str(error):
            raise
        return
    fleet.sync_all()
    if "local_update" not in str(fleet.get_status("a")):
        fleet.check_all_devices("SELECT amount, (SELECT sum(price) FROM job) FROM local_total", [(300, 300)])


if __name__ == "__main__":
    run_scenario(convert_prices)
