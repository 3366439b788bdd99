#!/usr/bin/env python3
"""SCHEMA-10: DROP TABLE must archive the table's rows, also after the file has copied some of them."""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario

SCHEMA = """
CREATE TABLE ticket(id INTEGER PRIMARY KEY, state TEXT, title TEXT);
INSERT INTO ticket VALUES (1, 'open', 'leak'), (2, 'closed', 'broken valve');
"""
CREATE_SQL = "CREATE TABLE open_ticket(id INTEGER PRIMARY KEY, title TEXT);"
COPY_SQL = "INSERT INTO open_ticket SELECT id, title FROM ticket WHERE state = 'open';"


def drop_partly_copied_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.publish_migration(f"{CREATE_SQL}\n{'' if is_control else COPY_SQL}\nDROP TABLE ticket;")
    archived_rows = []
    for archive_path in (fleet.root / "hq/archive").glob("V2-*.db"):
        with contextlib.closing(sqlite3.connect(archive_path)) as archive:
            archived_rows += [line for line in archive.iterdump() if line.startswith("INSERT")]
    check_true(
        any("broken valve" in row for row in archived_rows), f"the archive lacks 'broken valve': {archived_rows}"
    )


run_scenario(drop_partly_copied_table)
