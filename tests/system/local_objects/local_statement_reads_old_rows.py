#!/usr/bin/env python3
"""SCHEMA-14: a local statement at the end of a file must see the rows that the earlier statements wrote."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.migrations import write_migration

SCHEMA = """
CREATE TABLE tariff(id INTEGER PRIMARY KEY, cents INTEGER);
CREATE TABLE job(id INTEGER PRIMARY KEY, cents INTEGER);
INSERT INTO tariff VALUES (1, 5000);
INSERT INTO job VALUES (1, 0), (2, 0);
"""
MIGRATION = """
UPDATE job SET cents = {expression};
CREATE TABLE local_total(cents INTEGER);
INSERT INTO local_total SELECT sum(cents) FROM job;
"""


def read_backfilled_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.add_devices("a")
    write_migration(fleet, MIGRATION.format(expression="5000" if is_control else "(SELECT cents FROM tariff)"))
    if fleet.run_command("migrate", "hq", fleet.root / "migrations", "--yes", expected_code=None).returncode != 0:
        return  # A refusal keeps the promise.
    fleet.sync_all()
    rows_by_site = {site: fleet.query_rows(site, "SELECT cents FROM local_total") for site in ("hq", "a")}
    check_equal(rows_by_site, dict.fromkeys(rows_by_site, [(10000,)]), "local_total")


run_scenario(read_backfilled_rows)
