#!/usr/bin/env python3
"""Writes each Alembic revision as a file for `syncline migrate`, by recording a run on an empty database."""

import argparse
import itertools
import re
import sqlite3
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import sqlalchemy
from alembic import command, util
from alembic.config import Config
from alembic.script import Script, ScriptDirectory

# Matches quoted text and comments too, so that a question mark inside them is not a parameter.
PARAMETER_PATTERN = re.compile(r"""'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|--[^\n]*|/\*.*?\*/|\?""", re.DOTALL)
TABLE_ACTIONS = (sqlite3.SQLITE_CREATE_TABLE, sqlite3.SQLITE_INSERT, sqlite3.SQLITE_READ, sqlite3.SQLITE_UPDATE)
VERSION_TABLE = "alembic_version"
STATE_FUNCTIONS = ("last_insert_rowid", "changes", "total_changes")
# Python gets this for every generated key. Its first digits also identify a key that was computed from it.
PLACEHOLDER_KEY = 7_340_918_265_500_000_000
PLACEHOLDER_PREFIX = str(PLACEHOLDER_KEY)[:10]
# Alembic's connection has SQLite's default, while `syncline migrate` enforces foreign keys.
FILE_HEADER = "PRAGMA foreign_keys = OFF;\n"


class PlaceholderCursor(sqlite3.Cursor):
    lastrowid = PLACEHOLDER_KEY


class PlaceholderConnection(sqlite3.Connection):
    def cursor(self, factory: Any = PlaceholderCursor) -> sqlite3.Cursor:
        return super().cursor(factory)


def get_library_row_count(result: sqlalchemy.engine.CursorResult) -> int:
    """Replaces `CursorResult.rowcount`, which only Alembic and SQLAlchemy may read."""
    if sys._getframe(1).f_globals["__name__"].split(".")[0] not in ("alembic", "sqlalchemy"):
        raise util.CommandError(
            "a revision reads rowcount, and the recorded database is empty.\n"
            "Write the condition in SQL, such as INSERT ... SELECT ... WHERE NOT EXISTS."
        )
    return result.context.rowcount


def format_literal(value: object) -> str:
    if value is None:
        return "NULL"
    if isinstance(value, (bytes, memoryview)):
        return f"x'{value.hex()}'"
    if isinstance(value, (int, float)):
        return f"({value})" if value < 0 else str(+value)
    return "'" + str(value).replace("'", "''") + "'"


def bind_parameters(statement: str, parameters: Sequence[object]) -> str:
    literals = map(format_literal, parameters)
    return PARAMETER_PATTERN.sub(lambda match: next(literals) if match[0] == "?" else match[0], statement)


class StatementRecorder:
    """Collects the statements that change the application's schema or rows."""

    def __init__(self, engine: sqlalchemy.engine.Engine) -> None:
        self.statements: list[str] = []
        self.table_names: set[str] = set()
        self.is_enabled = True
        sqlalchemy.event.listen(engine, "before_cursor_execute", self.start_statement, named=True)
        sqlalchemy.event.listen(engine, "after_cursor_execute", self.record_statement, named=True)

    def start_statement(self, cursor: sqlite3.Cursor, **_: Any) -> None:
        self.table_names.clear()
        cursor.connection.set_authorizer(self.record_table)

    def record_table(self, action: int, name: str, function_name: str | None, *_: str | None) -> int:
        if action in TABLE_ACTIONS and not name.startswith(("sqlite_", "pragma_")):
            self.table_names.add(name)
        elif action == sqlite3.SQLITE_FUNCTION and function_name in STATE_FUNCTIONS:
            self.table_names.add(function_name)  # Its result depends on the rows, as a table's does.
        return sqlite3.SQLITE_OK

    def record_statement(
        self, cursor: sqlite3.Cursor, statement: str, parameters: Any, executemany: bool, **_: Any
    ) -> None:
        if not self.is_enabled:
            return
        if VERSION_TABLE in self.table_names or re.match(r"PRAGMA \w+\.\w+_(x?info|list)\(", statement):
            return
        if cursor.description is None:
            for row in parameters if executemany else [parameters]:
                self.statements.append(bind_parameters(statement.strip(), row))
                if PLACEHOLDER_PREFIX in self.statements[-1]:
                    raise util.CommandError(
                        f"a revision uses a key that the empty recorded database has generated: {statement}\n"
                        "Select the key with a subquery, or give the inserted row an explicit key."
                    )
        elif self.table_names:
            raise util.CommandError(
                f"a revision reads rows into Python, and the recorded database is empty: {statement}\n"
                "Write the change as one SQL statement, such as UPDATE ... FROM or INSERT ... SELECT."
            )


def list_revisions(config: Config) -> list[Script]:
    revisions = list(ScriptDirectory.from_config(config).walk_revisions())[::-1]
    for previous, revision in itertools.pairwise(revisions):
        if revision.down_revision != previous.revision:
            raise util.CommandError(f"revision {revision.revision} is on a branch; make down_revision form one chain")
    return revisions


def record_revisions(config: Config, scratch_file: Path, output_directory: Path) -> dict[str, str]:
    """Return the SQL of each revision by file name. The nth is schema version n. One whose file exists only runs."""
    engine = sqlalchemy.create_engine(
        f"sqlite:///{scratch_file}", poolclass=sqlalchemy.pool.NullPool, connect_args={"factory": PlaceholderConnection}
    )
    original_row_count = sqlalchemy.engine.CursorResult.rowcount
    config.attributes["engine"] = engine
    recorder = StatementRecorder(engine)
    sql_by_name = {}
    for version, revision in enumerate(list_revisions(config), start=1):
        name = f"V{version}__{Path(revision.path).stem}.sql"
        recorder.is_enabled = not (output_directory / name).exists()
        sqlalchemy.engine.CursorResult.rowcount = (
            property(get_library_row_count) if recorder.is_enabled else original_row_count
        )
        recorder.statements.clear()
        command.upgrade(config, revision.revision)
        # A statement can end with a comment, so the semicolon has its own line.
        sql_by_name[name] = FILE_HEADER + "".join(f"{sql}\n;\n" for sql in recorder.statements)
    return sql_by_name


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--config", default="alembic.ini")
    options = parser.parse_args()
    try:
        with tempfile.TemporaryDirectory() as directory:
            sql_by_name = record_revisions(
                Config(options.config), Path(directory, "scratch.db"), options.output_directory
            )
    except util.CommandError as error:
        sys.exit(f"error: {error}")
    options.output_directory.mkdir(parents=True, exist_ok=True)
    for name, sql in sql_by_name.items():
        path = options.output_directory / name
        # Another SQLAlchemy version can write other SQL, and a published file must not change.
        if path.exists():
            print(f"kept {path}")
        else:
            path.write_bytes(sql.encode())
            print(f"wrote {path}")


if __name__ == "__main__":
    main()
