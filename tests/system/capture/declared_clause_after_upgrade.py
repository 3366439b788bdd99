#!/usr/bin/env python3
"""A conflict clause that 0.3.0 let a UNIQUE constraint declare gives plain SQLite's result or an error, and `status`
names the way to the former.
"""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, check_true, get_previous_launcher, run_scenario

ACTIONS = "IGNORE", "REPLACE", "FAIL", "ROLLBACK"
SCHEMA_SQL = "".join(
    f"""CREATE TABLE tag_{action}(id INTEGER PRIMARY KEY, name TEXT UNIQUE ON CONFLICT {action},
      parent_id REFERENCES tag_{action} ON DELETE CASCADE);
    INSERT INTO tag_{action} VALUES (1, 'a', NULL), (2, 'b', 1);"""
    for action in ACTIONS
)
ROWS_SQL = "INTO {table} VALUES (3, 'c', NULL), (4, 'a', NULL)"
# Each statement, and the declared actions under which it fails although it succeeds in plain SQLite.
CASES = [
    (f"INSERT {ROWS_SQL}", ("IGNORE", "REPLACE")),
    ("UPDATE {table} SET name = 'a' WHERE id = 2", ("IGNORE", "REPLACE")),
    (f"INSERT OR {{action}} {ROWS_SQL}", ()),
    ("UPDATE OR {action} {table} SET name = 'a' WHERE id = 2", ()),
    (f"INSERT {ROWS_SQL} ON CONFLICT DO UPDATE SET name = 'z'", ("FAIL", "ROLLBACK")),
    (f"INSERT {ROWS_SQL} ON CONFLICT DO NOTHING", ("FAIL", "ROLLBACK")),
]


def run_statement(connection: sqlite3.Connection, table: str, sql: str) -> list[object]:
    connection.executescript(
        f"""PRAGMA foreign_keys = ON; CREATE TEMP TABLE IF NOT EXISTS log(id); BEGIN;
        CREATE TEMP TRIGGER log_delete AFTER DELETE ON {table} BEGIN INSERT INTO log VALUES (OLD.id); END"""
    )
    try:
        result = str(connection.execute(sql).rowcount)
    except sqlite3.IntegrityError as error:
        result = "UNIQUE error" if "UNIQUE constraint failed" in str(error) else str(error)
    rows = [connection.execute(f"SELECT * FROM {name} ORDER BY id").fetchall() for name in (table, "log")]
    outcome = [result, connection.in_transaction, rows]
    connection.rollback()
    return outcome


def compare_statements(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.3.0")
    with contextlib.closing(sqlite3.connect(fleet.root / "plain.db")) as plain:
        plain.executescript(SCHEMA_SQL)
        fleet.run_command("init", "hq", "--from", fleet.root / "plain.db")
        fleet.launcher = LAUNCHER
        warnings = str(fleet.get_status("hq")["warnings"])
        check_true("INSERT OR IGNORE" in warnings and "INSERT OR REPLACE" in warnings, f"warnings: {warnings}")
        with fleet.open_database("hq") as replica:
            for action in ACTIONS:
                table = f"tag_{action}"
                for template, failing_actions in CASES:
                    sql = template.format(table=table, action=action)
                    outcome = run_statement(replica, table, sql)
                    if action in failing_actions:
                        check_equal(outcome[0], "UNIQUE error", sql)
                    else:
                        check_equal(outcome, run_statement(plain, table, sql), sql)
    fleet.schema_version = 1
    fleet.start_server("hq")
    fleet.publish_migration(
        "PRAGMA syncline_corrections = OFF; INSERT INTO tag_IGNORE VALUES (5, 'a', NULL), (6, 'c', NULL);"
        + "".join(
            f"DROP INDEX unique_tag_{action}_name; CREATE UNIQUE INDEX name_{action} ON tag_{action}(name);"
            for action in ACTIONS
        )
    )
    check_equal(fleet.query_rows("hq", "SELECT id FROM tag_IGNORE ORDER BY id"), [(1,), (2,), (6,)], "migrated rows")
    check_true("ON CONFLICT" not in str(fleet.get_status("hq")["warnings"]), "the migration ends the warnings")


run_scenario(compare_statements)
