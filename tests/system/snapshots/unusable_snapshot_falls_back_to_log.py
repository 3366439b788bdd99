#!/usr/bin/env python3
"""P7: a laptop that cannot load the snapshot pulls the log, although the snapshot would be faster.

Trigger: its local rows fail a migration, so it stays below the schema version of the snapshot.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL, PHOTO_SCHEMA_SQL, run_sync
from support.row_history import push_large_backlog


def pull_backlog(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SCHEMA_SQL + PHOTO_SCHEMA_SQL)
    fleet.publish_migration("CREATE TABLE local_draft(title TEXT);")
    fleet.add_devices("author", "laptop")
    fleet.execute_sql("laptop", "INSERT INTO local_draft VALUES ('same'), ('same')")
    fleet.execute_sql("author", "UPDATE job SET note = 'done' WHERE id = 1")
    fleet.sync_device("author")
    if not is_control:
        push_large_backlog(fleet, "author")  # The trigger.
    fleet.publish_migration("CREATE UNIQUE INDEX local_draft_title ON local_draft(title);")
    problem = str(run_sync(fleet, "laptop", expected_code=1)["pull_problem"])
    check_equal(fleet.query_rows("laptop", NOTE_SQL), [("done",)], "note at site=laptop")
    check_true("local_draft" in problem and "retention" not in problem, f"pull_problem={problem}")


run_scenario(pull_backlog)
