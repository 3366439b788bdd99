#!/usr/bin/env python3
"""P1, OPS-3: a client has opened data.db and not read it yet. restore must refuse, or that client's next commit must
be safe."""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL, try_sync_all

INSERT_SQL = """
WITH RECURSIVE number(id) AS (SELECT 10 UNION ALL SELECT id + 1 FROM number WHERE id < 3000)
INSERT INTO job SELECT id, 'new', id FROM number
"""


def restore_beside_connection(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "b")
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    fleet.execute_sql("a", INSERT_SQL)
    with fleet.open_database("a") as connection:
        if is_control:
            connection.execute("SELECT count(*) FROM job").fetchall()  # Takes the lock by which restore refuses.
        fleet.run_command("restore", "a", fleet.root / "a.backup", expected_code=None)
        connection.execute("UPDATE job SET price = 11 WHERE id = 1")

    try:
        integrity = fleet.query_rows("a", "PRAGMA integrity_check(1)")[0][0]
    except sqlite3.DatabaseError as error:
        integrity = str(error)
    fleet.run_command("sync", "a/replaced-1", expected_code=None)
    try_sync_all(fleet)
    check_equal(
        (integrity, fleet.query_rows("b", "SELECT price FROM job WHERE id = 1")),
        ("ok", [(11,)]),
        "integrity of a/data.db after the commit, and the committed price on b",
    )


run_scenario(restore_beside_connection)
