"""Shared steps of the scripts with a partitioned fleet."""

import contextlib
import sqlite3
import subprocess

from fleet import Fleet, check_true

SCHEMA_SQL = """
CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
CREATE TABLE job(region TEXT NOT NULL, id INTEGER NOT NULL, state TEXT, PRIMARY KEY(region, id));
INSERT INTO part VALUES (1, 'valve');
INSERT INTO job VALUES ('northland', 1, 'new'), ('southland', 1, 'new');
"""


def start_regional_fleet(fleet: Fleet, **partitions_by_site: str) -> None:
    """Start headquarters with one job in each of three regions, and write SITE.credentials for each site."""
    with contextlib.closing(sqlite3.connect(fleet.root / "base.db")) as connection:
        connection.executescript(SCHEMA_SQL)
    fleet.run_command("init", "hq", "--from", fleet.root / "base.db", "--partition-column", "region")
    subprocess.run(
        [fleet.launcher, "partition", "add", fleet.root / "hq", "eastland"], env=fleet.environment, check=True
    )
    fleet.execute_sql("hq", "INSERT INTO job VALUES ('eastland', 1, 'new')")
    fleet.schema_version = 1
    fleet.start_server("hq")
    csv_file = fleet.root / "laptops.csv"
    csv_file.write_text(
        "name,partitions\n" + "".join(f"{site},{names}\n" for site, names in partitions_by_site.items())
    )
    fleet.run_command("enroll", "hq", "--csv", csv_file, "--depot", fleet.addresses["hq"], "--output", fleet.root)


def get_jobs(fleet: Fleet, site: str) -> dict[str, str]:
    return dict(fleet.query_rows(site, "SELECT region, state FROM job ORDER BY region"))


def check_refusal(fleet: Fleet, expected_text: str, command: str, site: str, *arguments: object) -> None:
    message = fleet.run_command(command, site, *arguments, expected_code=1).stderr
    check_true(expected_text in " ".join(message.split()), f"{command} says {expected_text!r}: {message}")


def check_no_disclosure(fleet: Fleet, site: str, region: str) -> None:
    for path in (fleet.root / site).rglob("*"):
        check_true(path.is_dir() or region.encode() not in path.read_bytes(), f"{path} contains {region!r}")
