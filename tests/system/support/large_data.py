"""Shared steps of the reproductions in this directory."""

import json
import os
import sqlite3
import subprocess
from pathlib import Path

from fleet import HEADQUARTERS, Fleet, PromiseViolation, SetupError, get_class_path

PHOTO_TABLE_SQL = "CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);"
SEARCH_UPDATE_TRIGGER_SQL = """
CREATE TRIGGER local_search_update AFTER UPDATE ON job BEGIN
  INSERT INTO local_search(local_search, rowid, notes) VALUES ('delete', old.id, old.notes);
  INSERT INTO local_search(rowid, notes) VALUES (new.id, new.notes);
END;
"""
SEARCH_SQL = f"""
CREATE VIRTUAL TABLE local_search USING fts5(notes, content='job', content_rowid='id');
CREATE TRIGGER local_search_insert AFTER INSERT ON job BEGIN
  INSERT INTO local_search(rowid, notes) VALUES (new.id, new.notes);
END;
CREATE TRIGGER local_search_delete AFTER DELETE ON job BEGIN
  INSERT INTO local_search(local_search, rowid, notes) VALUES ('delete', old.id, old.notes);
END;
{SEARCH_UPDATE_TRIGGER_SQL}
INSERT INTO local_search(local_search) VALUES ('rebuild');
"""


def format_series(row_count: int) -> str:
    """A WITH clause for the table series(i), with i from 1 to `row_count`."""
    return f"WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < {row_count})"


def try_publish_migration(fleet: Fleet, sql: str) -> bool:
    """Return False if `migrate` refuses `sql`. A refusal loses nothing."""
    try:
        fleet.publish_migration(sql)
        return True
    except SetupError as error:
        print("refused:", error)
        return False


def is_late_edit_listed(fleet: Fleet) -> bool:
    return "missed_migration" in json.dumps(
        json.loads(fleet.run_command("quarantine", HEADQUARTERS, "--json").stdout)["dropped_values"]
    )


def check_statement_succeeds(fleet: Fleet, site: str, sql: str) -> None:
    try:
        fleet.execute_sql(site, sql)
    except sqlite3.DatabaseError as error:
        raise PromiseViolation(f"{site}: {sql}: {error}") from error


def create_snapshot_backlog(fleet: Fleet, author: str) -> None:
    """Make the log exceed 16 MiB and the database, so that the other devices catch up from a snapshot."""
    for _ in range(4):
        fleet.execute_sql(
            author, f"{format_series(60)} INSERT OR REPLACE INTO photo SELECT i, randomblob(100000) FROM series"
        )
        fleet.sync_device(author)


def sync_from_snapshot(fleet: Fleet, site: str) -> None:
    output = fleet.run_command("sync", site, "--json").stdout
    if not json.loads(output).get("is_snapshot_loaded"):
        raise SetupError(f"sync of site={site} loaded no snapshot: {output}")


def run_java(class_name: str, *arguments: object) -> dict[str, str]:
    """Run programs/`class_name`.java with the checkout's driver, and return its NAME=VALUE output lines."""
    class_path = os.getenv("SYNCLINE_JDBC_JAR", get_class_path())
    source_file = Path(__file__).resolve().parents[1] / f"support/programs/{class_name}.java"
    result = subprocess.run(
        ["java", "-Xmx1g", "-cp", class_path, source_file, *map(str, arguments)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=300,
    )
    if result.returncode != 0:
        raise SetupError(f"{class_name}: exit {result.returncode}: {result.stderr[-1500:]}")
    return dict(line.split("=", 1) for line in result.stdout.splitlines() if "=" in line)
