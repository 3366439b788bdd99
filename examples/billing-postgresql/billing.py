#!/usr/bin/python3
"""Keeps PostgreSQL equal to a site's tables, and bills each finished work order once.

Usage: billing.py SITE_DIRECTORY POSTGRESQL_URL, after `syncline feed create SITE_DIRECTORY billing`.
It exits if either side stops. Run it under a supervisor that starts it again.
"""

import json
import os
import subprocess
import sys
import time
from typing import Any

import psycopg
from psycopg.sql import SQL, Identifier, Placeholder

LAUNCHER = os.getenv("SYNCLINE", "syncline")
FEED_NAME = "billing"
ACKNOWLEDGEMENT_INTERVAL_S = 10
COLUMN_TYPES = {"integer": "bigint", "real": "double precision", "text": "text", "numeric": "numeric", "blob": "bytea"}

SETUP_SQL = """
CREATE SCHEMA IF NOT EXISTS mirror;
CREATE TABLE IF NOT EXISTS feed_cursor(feed text PRIMARY KEY, cursor text NOT NULL);
CREATE TABLE IF NOT EXISTS invoice(work_order_id bigint PRIMARY KEY, minutes bigint NOT NULL);
"""

# A reload repeats rows, so the key of invoice decides what is billed already.
BILLING_SQL = """
INSERT INTO invoice
SELECT id, (SELECT coalesce(sum(minutes), 0) FROM mirror.time_entry WHERE work_order_id = work_order.id)
FROM mirror.work_order WHERE id = ANY(%s::bigint[]) AND state = 'done'
ON CONFLICT DO NOTHING
"""


def join_names(names: list[str]) -> SQL:
    return SQL(", ").join(map(Identifier, names))


def decode_value(value: Any) -> Any:
    match value:
        case {"hex": digits}:
            return bytes.fromhex(digits)
        case {"text_hex": digits}:  # PostgreSQL stores only valid UTF-8.
            return bytes.fromhex(digits).decode(errors="backslashreplace")
    return value


def decode_values(row: dict[str, Any]) -> list[Any]:
    return [decode_value(value) for value in row.values()]


def drop_other_tables(database: psycopg.Connection, kept_names: list[str]) -> None:
    for (name,) in database.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'mirror'").fetchall():
        if name not in kept_names:
            database.execute(SQL("DROP TABLE {}").format(Identifier("mirror", name)))


def apply_change(database: psycopg.Connection, change: dict[str, Any]) -> None:
    table = Identifier("mirror", change["table"])
    operation = change["operation"]
    if operation == "reload":
        database.execute(SQL("DROP TABLE IF EXISTS {}").format(table))
        columns = SQL(", ").join(
            SQL("{} {}").format(Identifier(column["name"]), SQL(COLUMN_TYPES[column["affinity"]]))
            for column in change["columns"]
        )
        key = join_names(change["key_columns"])
        database.execute(SQL("CREATE TABLE {} ({}, PRIMARY KEY ({}))").format(table, columns, key))
    if operation in ("delete", "upsert"):
        key = change["key"]
        placeholders = SQL(", ").join(Placeholder() * len(key))
        statement = SQL("DELETE FROM {} WHERE ({}) = ({})").format(table, join_names(list(key)), placeholders)
        database.execute(statement, decode_values(key))
    if operation == "upsert":
        row = change["row"] | change["key"]
        placeholders = SQL(", ").join(Placeholder() * len(row))
        statement = SQL("INSERT INTO {} ({}) VALUES ({})").format(table, join_names(list(row)), placeholders)
        database.execute(statement, decode_values(row))


def follow_feed(site_directory: str, database: psycopg.Connection) -> None:
    stored = database.execute("SELECT cursor FROM feed_cursor WHERE feed = %s", [FEED_NAME]).fetchone()
    command = [
        LAUNCHER,
        "feed",
        "read",
        site_directory,
        FEED_NAME,
        "--follow",
        *(["--after", *stored] if stored else []),
    ]
    changed_order_ids = []
    acknowledgement_time = 0.0
    reader = subprocess.Popen(command, stdout=subprocess.PIPE, encoding="utf-8")
    try:
        for line in reader.stdout:
            if not line.endswith("\n"):
                break  # The reader was killed within this line.
            change = json.loads(line)
            if change["operation"] == "schema":
                drop_other_tables(database, change["tables"])
                continue
            if change["operation"] != "commit":
                apply_change(database, change)
                if (change["operation"], change["table"]) == ("upsert", "work_order"):
                    changed_order_ids.append(change["key"]["id"])
                continue
            # The rows, the invoices and the cursor commit together, so a crash repeats or skips nothing.
            database.execute(BILLING_SQL, [changed_order_ids])
            database.execute(
                "INSERT INTO feed_cursor VALUES (%s, %s) ON CONFLICT (feed) DO UPDATE SET cursor = excluded.cursor",
                [FEED_NAME, change["cursor"]],
            )
            database.commit()
            changed_order_ids = []
            if time.monotonic() >= acknowledgement_time:  # It only frees the site's records.
                command = [LAUNCHER, "feed", "acknowledge", site_directory, FEED_NAME, change["cursor"]]
                subprocess.run(command, stdout=subprocess.DEVNULL)
                acknowledgement_time = time.monotonic() + ACKNOWLEDGEMENT_INTERVAL_S
    finally:
        reader.terminate()
    raise RuntimeError(f"`feed read` has ended with exit code {reader.wait()}")


def main() -> None:
    site_directory, url = sys.argv[1:]
    with psycopg.connect(url) as database:  # An exception rolls back the lines since the last commit.
        database.execute(SETUP_SQL)
        database.commit()
        follow_feed(site_directory, database)


main()
