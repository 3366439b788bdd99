#!/usr/bin/env python3
"""SCHEMA-5, SCHEMA-8: a migration that changes a key through the name rowid must run ON UPDATE CASCADE."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.migrations import write_migration

SCHEMA = """
CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT);
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job ON UPDATE CASCADE);
INSERT INTO job VALUES (1, 'boiler');
INSERT INTO line VALUES (1, 1);
"""


def update_key_as_rowid(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    write_migration(fleet, f"UPDATE job SET {'id' if is_control else 'rowid'} = id + 1000;")
    fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None)  # A fix may refuse.
    fleet.sync_all()
    fleet.check_all_devices("SELECT line.id, title FROM line LEFT JOIN job ON job.id = job_id", [(1, "boiler")])


run_scenario(update_key_as_rowid)
