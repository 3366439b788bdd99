#!/usr/bin/env python3
"""Work orders on a site's plain SQLite file. `syncline sync` replicates the edits."""

import argparse
import sqlite3
import sys
from contextlib import closing
from pathlib import Path

BUSY_TIMEOUT_SECONDS = 600


def open_database(site_directory: Path) -> sqlite3.Connection:
    """Open data.db, without creating it, with the settings that the JDBC driver uses."""
    uri = (site_directory.resolve() / "data.db").as_uri() + "?mode=rw"
    connection = sqlite3.connect(uri, uri=True, timeout=BUSY_TIMEOUT_SECONDS, isolation_level="IMMEDIATE")
    connection.execute("PRAGMA synchronous = FULL")
    connection.execute("PRAGMA fullfsync = ON")  # On macOS, fsync alone leaves a commit in the disk's cache.
    connection.execute("PRAGMA foreign_keys = ON")
    return connection


def add_order(connection: sqlite3.Connection, arguments: argparse.Namespace) -> None:
    with connection:
        order_id = connection.execute("INSERT INTO work_order(title) VALUES(?)", (arguments.title,)).lastrowid
    print(order_id)


def log_time(connection: sqlite3.Connection, arguments: argparse.Namespace) -> None:
    with connection:
        connection.execute(
            "INSERT INTO time_entry(work_order_id, minutes) VALUES(?, ?)", (arguments.id, arguments.minutes)
        )


def close_order(connection: sqlite3.Connection, arguments: argparse.Namespace) -> None:
    with connection:
        if connection.execute("UPDATE work_order SET state = 'done' WHERE id = ?", (arguments.id,)).rowcount == 0:
            sys.exit(f"no work order has id={arguments.id}")


def list_orders(connection: sqlite3.Connection, _: argparse.Namespace) -> None:
    for order in connection.execute("SELECT id, state, minutes, title FROM work_order_summary ORDER BY id"):
        print(*order)
    (pending_count,) = connection.execute("SELECT pending_edit_count FROM syncline_status").fetchone()
    print(f"unsent edits: {pending_count}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site_directory", type=Path)
    commands = parser.add_subparsers(dest="command", required=True)
    for name, handler, parameters in (
        ("add", add_order, {"title": str}),
        ("log", log_time, {"id": int, "minutes": int}),
        ("close", close_order, {"id": int}),
        ("list", list_orders, {}),
    ):
        command = commands.add_parser(name)
        command.set_defaults(handler=handler)
        for parameter, parameter_type in parameters.items():
            command.add_argument(parameter, type=parameter_type)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    try:
        with closing(open_database(arguments.site_directory)) as connection:
            arguments.handler(connection, arguments)
    except sqlite3.Error as error:
        sys.exit(f"{arguments.site_directory}: {error}")


if __name__ == "__main__":
    main()
