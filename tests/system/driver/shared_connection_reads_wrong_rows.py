#!/usr/bin/env python3
"""A query returns the stored rows while another thread writes through the same connection.

Another connection commits after the query has started, as a merge does. The control omits that commit.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.java_clients import run_java

SCHEMA_SQL = """
CREATE TABLE setting(id INTEGER PRIMARY KEY, value INT);
INSERT INTO setting VALUES (1, 0);
CREATE TABLE job(id INTEGER PRIMARY KEY, price INT NOT NULL);
WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series LIMIT 100000)
INSERT INTO job SELECT id, 5 FROM series;
"""


def read_beside_write(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a")
    results = run_java("ReadBesideWrite", f"jdbc:syncline:{fleet.root / 'a'}", not is_control)
    check_equal(results["wrong_round_count"], "0", "rounds with wrong rows")


run_scenario(read_beside_write)
