#!/usr/bin/env python3
"""STATUS-4, CLIENT-8: an application runs ANALYZE and later updates 100,000 rows. Status and close() must return."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import get_java_command

SCHEMA_SQL = """
CREATE TABLE reading(id INTEGER PRIMARY KEY, value INTEGER);
WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series WHERE id < 100000)
INSERT INTO reading SELECT id, 0 FROM series;
"""
TIMEOUT_S = 60


def read_status_after_analyze(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "UPDATE reading SET value = 1 WHERE id = 1")
    fleet.sync_device("a")
    if not is_control:
        fleet.run_command("sql", "a", "ANALYZE", expected_code=None)
    fleet.execute_sql("a", "UPDATE reading SET value = value + 1")
    directory = fleet.root / "a"
    commands = {
        "syncline status": [fleet.launcher, "status", directory],
        "syncline_status": ["sqlite3", directory / "data.db", "SELECT * FROM syncline_status"],
        "Connection.close()": get_java_command("TimedConnection", f"jdbc:syncline:{directory}"),
    }
    processes = {
        name: subprocess.Popen(["timeout", "--signal=KILL", str(TIMEOUT_S), *command], stdout=subprocess.DEVNULL)
        for name, command in commands.items()
    }
    check_equal(
        [name for name, process in processes.items() if process.wait() != 0], [], f"unfinished after {TIMEOUT_S} s"
    )


run_scenario(read_status_after_analyze)
