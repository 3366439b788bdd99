#!/usr/bin/env python3
"""A DELETE that loses after an acknowledgement is listed (P9, R3).

Ana and Ben each replace the lines of a job, which gives Ana a `duplicate_rows` hint. Trigger: she runs `review
--acknowledge`, whose list omits hints. Cy's offline REPLACE then returns the line that she has deleted.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA_SQL = "CREATE TABLE line(id INTEGER PRIMARY KEY, part TEXT); INSERT INTO line VALUES (1, 'valve');"


def acknowledge_before_loss(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    fleet.join_site("cy", "device")
    for site in fleet.devices:
        fleet.execute_sql(site, f"BEGIN; DELETE FROM line; INSERT INTO line(part) VALUES ('{site}'); COMMIT")
    fleet.execute_sql("cy", "REPLACE INTO line VALUES (1, 'pump')")
    fleet.sync_all()
    if not is_control:
        fleet.run_command("review", "ana", "--acknowledge")
    fleet.sync_device("cy")
    fleet.sync_all()
    fleet.check_all_devices("SELECT part FROM line WHERE id = 1", [("pump",)])
    fleet.check_all_devices("SELECT row_key, kind FROM syncline_conflicts", [(1, "overwritten")])


run_scenario(acknowledge_before_loss)
