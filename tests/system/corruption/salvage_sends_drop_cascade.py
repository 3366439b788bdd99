#!/usr/bin/env python3
"""OPS-7, OPS-10: replacing a corrupt data.db does not send the DELETEs of a DROP TABLE cascade."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import corrupt_table, try_sync
from fleet import Fleet, check_equal, run_scenario


def salvage_cascade(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        """
        CREATE TABLE job(id INTEGER PRIMARY KEY); INSERT INTO job VALUES (1), (2);
        CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job ON DELETE CASCADE);
        INSERT INTO line VALUES (1, 1), (2, 2);"""
    )
    fleet.add_devices("a", "b")
    fleet.sync_all()
    fleet.execute_sql("a", "PRAGMA foreign_keys = ON; DROP TABLE job")
    if not is_control:
        corrupt_table(fleet, "a", "_syncline_vector")  # The trigger.
    for site in "a", "a", "b":
        try_sync(fleet, site)
    check_equal(fleet.query_rows("b", "SELECT * FROM line"), [(1, 1), (2, 2)], "lines at b")


run_scenario(salvage_cascade)
