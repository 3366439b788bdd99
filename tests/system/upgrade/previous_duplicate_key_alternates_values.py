#!/usr/bin/env python3
"""P12, L2, U1: a correction changes no row that its late edit does not concern.

Release 0.4.0 has corrected a late line that shares a key with another under a later CREATE UNIQUE INDEX, and has kept one.
After the upgrade, a pinned laptop edits a third line twice. Trigger: the shared key. In the control the late line has its own.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import stop_server
from support.migrations import count_listed_edits, wait_for_corrections
from fleet import HEADQUARTERS, LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER, part_code TEXT, quantity INTEGER);
INSERT INTO line VALUES (1, 11, 'valve', 40), (2, 12, 'pump', 1);
"""
MIGRATION_SQL = """
CREATE TABLE used_part(job_id INTEGER NOT NULL, part_code TEXT NOT NULL, quantity INTEGER);
INSERT INTO used_part SELECT job_id, part_code, quantity FROM line;
DROP TABLE line;
CREATE UNIQUE INDEX used_part_key ON used_part(job_id, part_code);
"""
QUERY = "SELECT part_code, quantity FROM used_part WHERE job_id = 11 ORDER BY 1"


def correct_other_line(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = get_previous_launcher("0.4.0")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("ana")
    fleet.run_command("pin", "ana", 1)
    fleet.execute_sql("ana", f"INSERT INTO line VALUES (3, 11, '{'seal' if is_control else 'valve'}', 3)")
    fleet.publish_migration(MIGRATION_SQL)
    fleet.sync_device("ana")
    wait_for_corrections(fleet, "ana")

    stop_server(fleet, HEADQUARTERS)
    fleet.launcher = LAUNCHER
    fleet.start_server(HEADQUARTERS)
    results = []
    for quantity in 2, 3:
        fleet.execute_sql("ana", f"UPDATE line SET quantity = {quantity} WHERE id = 2")
        fleet.sync_device("ana")
        wait_for_corrections(fleet, "ana")
        results.append(fleet.query_rows(HEADQUARTERS, QUERY))
    listed_count = count_listed_edits(fleet, HEADQUARTERS)
    check_equal(results[1], results[0], f"the parts of job 11 after a second correction of job 12, {listed_count=}")


run_scenario(correct_other_line)
