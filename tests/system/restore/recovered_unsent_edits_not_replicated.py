#!/usr/bin/env python3
"""SYNC-1, P2, P9: after a complete round, a device has every edit that its depot has.

Trigger: 'recover' merges a laptop's snapshot with unsent edits, and that laptop does not sync again.
The database exceeds 8 MiB, so a sync does not compare all rows. In the control the laptop syncs before its snapshot.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, SetupError, check_equal, run_scenario
from support.recovery import JOB_SQL, stop_server


PHOTO_SQL = """
CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);
WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series WHERE id < 20000)
INSERT INTO photo SELECT id, randomblob(1000) FROM series;
"""
EXPECTED_ROWS = [(1, "done", 10), (2, "done", 20), (3, "new", 30)]


def recover_unsent_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(PHOTO_SQL + JOB_SQL)
    fleet.add_devices("author", "reader")
    fleet.execute_sql("author", "UPDATE job SET state = 'open'")
    fleet.sync_all()
    fleet.execute_sql("author", "UPDATE job SET state = 'done'; INSERT INTO job VALUES (3, 'new', 30)")
    if is_control:
        fleet.sync_device("author")
    stop_server(fleet, HEADQUARTERS)
    fleet.run_command("snapshot", "author", fleet.root / "author.snapshot")
    fleet.run_command("recover", HEADQUARTERS, fleet.root / "author.snapshot")
    fleet.start_server(HEADQUARTERS)
    if fleet.query_rows(HEADQUARTERS, "SELECT * FROM job") != EXPECTED_ROWS:
        raise SetupError("recover did not merge the edits")
    for _ in range(3):
        fleet.sync_device("reader")
    check_equal(fleet.query_rows("reader", "SELECT * FROM job"), EXPECTED_ROWS, "rows after three complete rounds")
    fleet.execute_sql("author", "UPDATE job SET price = 31 WHERE id = 3")
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM job", EXPECTED_ROWS[:2] + [(3, "new", 31)])
    check_equal(fleet.get_status("author")["warnings"], [], "warnings of author")


run_scenario(recover_unsent_edits)
