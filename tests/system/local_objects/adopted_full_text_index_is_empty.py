#!/usr/bin/env python3
"""SCHEMA-15: a full-text index that is adopted as 'init --check' advises is maintained on every site."""

import contextlib
import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario
from support.sample_schemas import FULL_TEXT_MIGRATION, JOB_SCHEMA

# The advice is to pass --unreplicated job_search and to name its triggers local_*.
INDEX_SQL = FULL_TEXT_MIGRATION.replace("local_search", "job_search").replace("TRIGGER job_", "TRIGGER local_job_")


def search_after_adoption(fleet: Fleet, is_control: bool) -> None:
    if is_control:
        fleet.start_headquarters(JOB_SCHEMA)
        fleet.publish_migration(INDEX_SQL)
    else:
        with contextlib.closing(sqlite3.connect(fleet.root / "app.db")) as connection:
            connection.executescript(JOB_SCHEMA + INDEX_SQL)
        fleet.run_command("init", "hq", "--from", fleet.root / "app.db", "--unreplicated", "job_search")
        fleet.start_server("hq")
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO job VALUES (4, 'new seal')")
    fleet.sync_all()
    fleet.check_all_devices("SELECT rowid FROM job_search('seal') ORDER BY rowid", [(1,), (3,), (4,)])


run_scenario(search_after_adoption)
