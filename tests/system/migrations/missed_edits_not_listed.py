#!/usr/bin/env python3
"""SCHEMA-5: a late edit that changes the result of a headquarters-only statement must be corrected or listed."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import list_dropped_values, query_plain_sqlite, wait_for_corrections

# By table: its definition and rows, a late edit, and the migration's statements.
CASES = {
    "reused_key": (
        """CREATE TABLE reused_key(id INTEGER PRIMARY KEY, name TEXT, is_done INTEGER);
           INSERT INTO reused_key VALUES (1, 'kept', 0), (2, 'obsolete', 0);""",
        "UPDATE reused_key SET is_done = 1 WHERE name = 'obsolete';",
        """CREATE TABLE new_table(id INTEGER PRIMARY KEY, name TEXT, is_done INTEGER);
           INSERT INTO new_table SELECT * FROM reused_key WHERE name <> 'obsolete';
           DROP TABLE reused_key;
           ALTER TABLE new_table RENAME TO reused_key;
           INSERT INTO reused_key VALUES (NULL, 'added', 0);""",
    ),
    "filter_alias": (
        """CREATE TABLE filter_alias(id INTEGER PRIMARY KEY, email TEXT);
           INSERT INTO filter_alias VALUES (1, 'a'), (2, 'b');""",
        "UPDATE filter_alias SET email = ' ' WHERE id = 1;",
        """CREATE TABLE new_table(id INTEGER PRIMARY KEY, address TEXT);
           INSERT INTO new_table SELECT id, trim(email) AS address FROM filter_alias WHERE address <> '';
           DROP TABLE filter_alias;
           ALTER TABLE new_table RENAME TO filter_alias;""",
    ),
    "replaced_row": (
        """CREATE TABLE replaced_row(id INTEGER PRIMARY KEY, van INTEGER, shelf INTEGER, UNIQUE (van, shelf));
           INSERT INTO replaced_row VALUES (1, 1, 1), (2, 2, 1);""",
        "UPDATE replaced_row SET shelf = 3 WHERE id = 1;",
        "UPDATE OR REPLACE replaced_row SET van = 2 WHERE van = 1;",
    ),
    "ignored_row": (
        """CREATE TABLE ignored_row(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
           INSERT INTO ignored_row VALUES (1, 'urgent');""",
        "UPDATE ignored_row SET name = 'soon';",
        "INSERT OR IGNORE INTO ignored_row VALUES (5, 'urgent');",
    ),
}


def miss_late_edits(fleet: Fleet, is_control: bool) -> None:
    schema, edits, migration = ("\n".join(scripts) for scripts in zip(*CASES.values()))
    fleet.start_headquarters(schema)
    fleet.add_devices("a")
    fleet.execute_sql("a", edits)
    if is_control:  # The edits are not late.
        fleet.sync_all()
    fleet.publish_migration("PRAGMA syncline_keys = 'REUSE ON reused_key';" + migration)
    fleet.sync_all()
    wait_for_corrections(fleet, "a")
    fleet.sync_all()
    listed_tables = {entry["table"] for entry in list_dropped_values(fleet, "hq")}
    queries = {table: f"SELECT * FROM {table} ORDER BY id" for table in CASES if table not in listed_tables}
    check_equal(
        {table: fleet.query_rows("a", query) for table, query in queries.items()},
        {table: query_plain_sqlite([schema, edits, migration], query) for table, query in queries.items()},
        "tables without a listed edit",
    )


run_scenario(miss_late_edits)
