#!/usr/bin/env python3
"""MERGE-6, SCHEMA-7: local triggers must see each value that a migration's transform gives an existing column."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

REBUILD = """
CREATE TABLE new_table(id INTEGER PRIMARY KEY, value TEXT);
INSERT INTO new_table SELECT id, {expression} FROM {table};
DROP TABLE {table};
ALTER TABLE new_table RENAME TO {table};
"""
SCHEMA = """
CREATE TABLE relaxed(id INTEGER PRIMARY KEY, value TEXT NOT NULL, other TEXT);
CREATE TABLE retyped(id INTEGER PRIMARY KEY, value INTEGER, other TEXT);
CREATE TABLE copied(id INTEGER PRIMARY KEY, value TEXT, other TEXT);
INSERT INTO relaxed VALUES (1, 'old', 'new');
INSERT INTO retyped VALUES (1, 150, 'new');
INSERT INTO copied VALUES (1, 'old', 'new');
"""
MIGRATIONS_BY_TABLE = {
    "relaxed": REBUILD.format(table="relaxed", expression="replace(value, 'old', 'new')"),
    "retyped": REBUILD.format(table="retyped", expression="printf('%04d', value)"),
    "copied": "UPDATE copied SET value = other; ALTER TABLE copied DROP other;",
}
LOCAL_OBJECTS = """
CREATE VIRTUAL TABLE local_{table} USING fts5(value, content='{table}', content_rowid='id');
INSERT INTO local_{table}(local_{table}) VALUES ('rebuild');
CREATE TRIGGER local_{table}_update AFTER UPDATE ON {table} BEGIN
  INSERT INTO local_{table}(local_{table}, rowid, value) VALUES ('delete', old.id, old.value);
  INSERT INTO local_{table}(rowid, value) VALUES (new.id, new.value);
END;
"""


def transform_indexed_columns(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    fleet.execute_sql("a", "".join(LOCAL_OBJECTS.format(table=table) for table in MIGRATIONS_BY_TABLE))
    fleet.publish_migration(
        "\n".join(
            f"UPDATE {table} SET value = other;" if is_control else sql for table, sql in MIGRATIONS_BY_TABLE.items()
        )
    )
    fleet.sync_device("a")
    query = "SELECT rowid FROM local_{0} WHERE local_{0} MATCH (SELECT value FROM {0})"
    matches_by_table = {table: fleet.query_rows("a", query.format(table)) for table in MIGRATIONS_BY_TABLE}
    check_equal(matches_by_table, dict.fromkeys(matches_by_table, [(1,)]), "full-text search for the present value")


run_scenario(transform_indexed_columns)
