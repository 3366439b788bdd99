"""Shared steps of the reproductions in this directory."""

import subprocess
from pathlib import Path

from fleet import Fleet, get_class_path

ARCHIVE_SQL = "CREATE TABLE archive(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO archive VALUES (1, 'old');"


def corrupt_table(fleet: Fleet, site: str, table_name: str = "archive") -> None:
    """Overwrite the page type of the root page of `table_name`."""
    with fleet.open_database(site) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        (page_size,) = connection.execute("PRAGMA page_size").fetchone()
        (root_page,) = connection.execute("SELECT rootpage FROM sqlite_schema WHERE name = ?", (table_name,)).fetchone()
    with open(fleet.root / site / "data.db", "r+b") as database_file:
        database_file.seek((root_page - 1) * page_size)
        database_file.write(b"\xff")


def run_driver_scenario(fleet: Fleet, *arguments: object, environment: dict[str, str] | None = None) -> str:
    """Run programs/DriverScenarios.java and return its output. Raises subprocess.TimeoutExpired after 60 s."""
    source_file = Path(__file__).resolve().parents[1] / "support/programs/DriverScenarios.java"
    class_path = get_class_path(fleet.launcher)
    return subprocess.run(
        ["java", "-cp", class_path, source_file, *map(str, arguments)],
        env=environment,
        stdout=subprocess.PIPE,
        text=True,
        check=True,
        timeout=60,
    ).stdout.strip()
