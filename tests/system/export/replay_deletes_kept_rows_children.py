#!/usr/bin/env python3
"""R6, P6: a replay that omits a parent's DELETE also omits its cascade, so a job has its lines or is deleted.

Trigger: the office updates the job after the laptop has deleted it. In the control it does so before.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_true, run_scenario
from support.recovery import JOB_SQL, LINE_SQL, run_sql_file

QUERY = "SELECT (SELECT count(*) FROM job WHERE id = 1), (SELECT count(*) FROM line WHERE job_id = 1)"


def replay_cascade(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + LINE_SQL)
    fleet.add_devices("laptop")
    edits = [
        ("laptop", "PRAGMA foreign_keys = ON; DELETE FROM job WHERE id = 1"),
        (HEADQUARTERS, "UPDATE job SET state = 'to bill' WHERE id = 1"),
    ]
    for site, sql in reversed(edits) if is_control else edits:
        fleet.execute_sql(site, sql)
    script_file = fleet.root / "unsent.sql"
    fleet.run_command("export", "laptop", script_file)
    result = run_sql_file(fleet, HEADQUARTERS, script_file)
    result.check_returncode()
    [(job_count, line_count)] = fleet.query_rows(HEADQUARTERS, QUERY)
    check_true(job_count == line_count, f"{job_count=}, but {line_count=}; stderr={result.stderr!r}")


run_scenario(replay_cascade)
