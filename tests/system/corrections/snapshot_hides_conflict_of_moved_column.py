#!/usr/bin/env python3
"""P9, R1: a write that lost before a migration moved its column is listed for its author.

Trigger: the author receives the winner and the migration in a snapshot. In the control it reads the log.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import PHOTO_SCHEMA_SQL
from support.migrations import wait_for_corrections
from support.row_history import catch_up_device

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job VALUES (1, '');"
MOVE_SQL = """
CREATE TABLE job_note(job_id INTEGER PRIMARY KEY, body TEXT);
INSERT INTO job_note SELECT id, note FROM job;
ALTER TABLE job DROP note;
"""


def lose_write_before_move(fleet: Fleet, move_sql: str, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.add_devices("ana", "ben")
    for site in "ana", "ben":
        fleet.execute_sql(site, f"UPDATE job SET note = '{site}'")
        fleet.sync_device(site)
    wait_for_corrections(fleet, "ben")
    fleet.publish_migration(move_sql)
    catch_up_device(fleet, "ana", author="ben", uses_snapshot=not is_control)


def catch_up_after_move(fleet: Fleet, is_control: bool) -> None:
    lose_write_before_move(fleet, MOVE_SQL, is_control)
    entries = json.loads(fleet.run_command("review", "ana", "--json").stdout)["entries"]
    check_equal([entry["value"] for entry in entries], ["ana"], "the values in the review of site=ana")
    check_equal(fleet.get_status("ana")["unknown_conflicts"], None, "the unexamined period of site=ana")


if __name__ == "__main__":
    run_scenario(catch_up_after_move)
