#!/usr/bin/env python3
"""A1, B4, C1: a client whose SQLite is built with ICU must find its own row through an index on lower().

The client is Python with conda-forge's ICU build of libsqlite, from the directory SQLITE_ICU_DIRECTORY or else
installed by micromamba. Trigger: the name has a non-ASCII capital letter. The control uses an ASCII name.
"""

import ast
import os
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, MissingPrerequisite, SetupError, check_equal, run_scenario

ICU_PACKAGE = "libsqlite=3.54.1=h13e7031_0"
SCHEMA_SQL = """
CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT);
CREATE UNIQUE INDEX customer_name ON customer(lower(name));
"""
CLIENT_SOURCE = """
import sqlite3, sys
try:
    print(ascii(sqlite3.connect(sys.argv[1], isolation_level=None, timeout=60).execute(sys.argv[2]).fetchall()))
except sqlite3.IntegrityError:
    print(ascii("rejected"))
"""


def get_library_directory(fleet: Fleet) -> str:
    if directory := os.getenv("SQLITE_ICU_DIRECTORY"):
        return directory
    if not shutil.which("micromamba"):
        raise MissingPrerequisite("set SQLITE_ICU_DIRECTORY, or install micromamba")
    prefix = fleet.root / "icu"
    subprocess.run(["micromamba", "create", "-q", "-y", "-p", prefix, "-c", "conda-forge", ICU_PACKAGE], check=True)
    return str(prefix / "lib")


def query_by_folded_name(fleet: Fleet, is_control: bool) -> None:
    environment = os.environ | {"LD_LIBRARY_PATH": get_library_directory(fleet), "PYTHONUTF8": "1"}

    def run_client(site: str, sql: str) -> object:
        command = [sys.executable, "-c", CLIENT_SOURCE, fleet.root / site / "data.db", sql]
        return ast.literal_eval(
            subprocess.run(command, env=environment, check=True, capture_output=True, text=True).stdout
        )

    name = "Ozdemir" if is_control else "Özdemir"
    lookup_sql = f"SELECT id FROM customer WHERE lower(name) = lower('{name}')"
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a", "b")
    if run_client("a", "SELECT sqlite_compileoption_used('ENABLE_ICU')") != [(1,)]:
        raise SetupError("the client's SQLite lacks ENABLE_ICU")
    run_client("a", f"INSERT INTO customer VALUES (1, '{name}')")
    check_equal(run_client("a", lookup_sql), [(1,)], "the author's lookup before the sync")
    for site in "ab":
        print(site, fleet.run_command("sync", site).stderr)
    outcome = {
        "author_lookup": run_client("a", lookup_sql),
        "other_lookup": run_client("b", lookup_sql),
        "integrity_check": run_client("b", "PRAGMA integrity_check"),
        "duplicate_insert": run_client("a", f"INSERT INTO customer VALUES (2, '{name}')"),
    }
    expected = {
        "author_lookup": [(1,)],
        "other_lookup": [(1,)],
        "integrity_check": [("ok",)],
        "duplicate_insert": "rejected",
    }
    check_equal(outcome, expected, "after the sync")


run_scenario(query_by_folded_name)
