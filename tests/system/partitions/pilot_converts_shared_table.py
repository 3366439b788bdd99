#!/usr/bin/env python3
"""A fleet whose partition column no table had converts a shared table by two migrations, and keeps offline edits of it."""

import contextlib
import sqlite3
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until

PILOT_SQL = """
CREATE TABLE job(id TEXT NOT NULL PRIMARY KEY, territory TEXT NOT NULL, state TEXT);
INSERT INTO job VALUES ('a', 'north', 'new'), ('b', 'south', 'new'), ('c', 'north', 'new'), ('d', 'north', 'new');
"""
COPY_SQL = """
CREATE TABLE regional_job(region TEXT NOT NULL, id TEXT NOT NULL, state TEXT, PRIMARY KEY(region, id));
INSERT INTO regional_job SELECT territory, id, state FROM job;
"""
LATE_SQL = """
UPDATE job SET state = 'done' WHERE id = 'a';
DELETE FROM job WHERE id = 'c';
UPDATE job SET territory = 'south' WHERE id = 'd';
INSERT INTO job VALUES ('e', 'south', 'late');
"""
ROWS_SQL = "SELECT region, id, state FROM job ORDER BY id"
EXPECTED_ROWS = [("north", "a", "done"), ("south", "b", "new"), ("south", "d", "new"), ("south", "e", "late")]


def has_expected_rows(fleet: Fleet, site: str, region: str) -> bool:
    fleet.sync_device(site)
    return fleet.query_rows(site, ROWS_SQL) == [row for row in EXPECTED_ROWS if row[0] == region]


def run_conversion(fleet: Fleet, _is_control: bool) -> None:
    with contextlib.closing(sqlite3.connect(fleet.root / "pilot.db")) as connection:
        connection.executescript(PILOT_SQL)
    result = fleet.run_command(
        "init", "hq", "--from", fleet.root / "pilot.db", "--partition-column", "region", "--json"
    )
    check_true("no replicated table has the column region" in result.stderr, f"init warns: {result.stderr}")
    fleet.schema_version = 1
    fleet.start_server("hq")
    fleet.add_devices("offline", "online")
    fleet.execute_sql("offline", LATE_SQL)

    fleet.check_migration_refused(COPY_SQL, "partition add")
    command = [fleet.launcher, "partition", "add", fleet.root / "hq", "north", "south"]
    subprocess.run(command, env=fleet.environment, check=True)
    fleet.publish_migration(COPY_SQL)
    fleet.publish_migration("DROP TABLE job; ALTER TABLE regional_job RENAME TO job;")
    fleet.run_command("subscribe", "hq", "offline", "north")
    fleet.run_command("subscribe", "hq", "online", "south")

    wait_until(lambda: has_expected_rows(fleet, "offline", "north"), "the offline laptop has the rows of north")
    wait_until(lambda: has_expected_rows(fleet, "online", "south"), "the online laptop has the rows of south")
    check_equal(fleet.query_rows("hq", ROWS_SQL), EXPECTED_ROWS, "the rows of headquarters")


run_scenario(run_conversion)
