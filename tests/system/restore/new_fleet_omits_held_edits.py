#!/usr/bin/env python3
"""B1: the runbook's procedure for a headquarters without a backup keeps every synced edit, or names those that it omits.

Trigger: a laptop pushes late edits of a corrected migration after headquarters is lost, so the depot holds them for a
correction that never comes. In the control it pushes them before the migration.
"""

import contextlib
import re
import shutil
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until
from support.migrations import VERSION_QUERY
from support.recovery import run_sql_file

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT);
INSERT INTO job VALUES (1, 'new'), (2, 'done');
"""
MIGRATION_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
INSERT INTO state(code) SELECT DISTINCT state FROM job;
ALTER TABLE job ADD state_id INTEGER REFERENCES state;
UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state);
ALTER TABLE job DROP state;
"""
TABLES_SQL = """
CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
CREATE TABLE job(id INTEGER PRIMARY KEY, state_id INTEGER REFERENCES state);
"""


def create_fleet_from_depot(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_depot("south")
    fleet.add_devices("laptop")
    fleet.sync_device("laptop", "north")
    fleet.execute_sql("laptop", "INSERT INTO job VALUES (3, 'done')")
    if is_control:
        fleet.sync_device("laptop")
        wait_until(lambda: fleet.query_rows("hq", "SELECT count(*) FROM job") == [(3,)], "hq has job 3")
    fleet.publish_migration(MIGRATION_SQL)
    wait_until(lambda: fleet.query_rows("north", VERSION_QUERY) == [(2,)], "north migrates")
    fleet.kill_server("hq")
    shutil.rmtree(fleet.root / "hq")

    fleet.sync_device("laptop", "north")
    held_sql = "SELECT count(*) > 0 FROM syncline_quarantine"
    wait_until(lambda: fleet.query_rows("north", held_sql) == [(not is_control,)], "north has merged the edit")
    outputs = [
        fleet.run_command("fleet", "north", "--not-synced-since", "1d"),
        fleet.run_command("violations", "north"),
    ]
    with contextlib.closing(sqlite3.connect(fleet.root / "export.db", isolation_level=None)) as connection:
        connection.executescript(TABLES_SQL)
        connection.execute("ATTACH ? AS old", (str(fleet.root / "north/data.db"),))
        for table_name in "state", "job":
            connection.execute(f"INSERT INTO {table_name} SELECT * FROM old.{table_name}")
    outputs.append(fleet.run_command("init", "new-hq", "--from", fleet.root / "export.db", "--schema-version", 2))

    text = " ".join(output.stdout + output.stderr for output in outputs)
    check_equal("syncline quarantine" in text, not is_control, f"whether a step names the held edit ({text})")
    if not is_control:
        check_true("laptop" in fleet.run_command("quarantine", "north").stdout, "quarantine names the author")
        script_file = fleet.root / "held.sql"
        fleet.run_command("export", "laptop", script_file, "--missing-from", fleet.root / "north")
        result = run_sql_file(fleet, "new-hq", script_file)
        check_true("no column job.state; adapt" in result.stderr, f"sql names the old column: {result.stderr}")
        script = script_file.read_text().replace("\"state\") VALUES (3, 'done')", '"state_id") VALUES (3, 2)')
        script_file.write_text(re.sub("DO UPDATE SET .*;", "DO NOTHING;", script))
        result = run_sql_file(fleet, "new-hq", script_file)
        check_equal(result.returncode, 0, f"exit code of the adapted script ({result.stderr}: {script})")
    codes = fleet.query_rows("new-hq", "SELECT code FROM job JOIN state ON state.id = state_id WHERE job.id = 3")
    check_equal(codes, [("done",)], "the state of job 3 in the new fleet")


run_scenario(create_fleet_from_depot)
