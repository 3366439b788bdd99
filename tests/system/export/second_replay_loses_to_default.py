#!/usr/bin/env python3
"""M1, R6: several scripts on one site give the latest value in any order, as docs/conflicts.md says.

Trigger: the first script inserts a row at version 1, and the second, later one sets a column that version 2 has added.
The control applies both at version 2.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL, run_sql_file


def replay_two_versions(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana", "ben")
    fleet.publish_migration("ALTER TABLE job ADD note TEXT;")
    for site in ("ana", "ben") if is_control else ("ben",):
        fleet.sync_device(site)
    fleet.execute_sql("ana", "INSERT INTO job(id, state, price) VALUES (3, 'new', 30)")
    fleet.execute_sql("ben", "INSERT INTO job VALUES (3, 'done', 31, 'gate code 4711')")
    for site in fleet.devices:
        script_file = fleet.root / f"{site}.sql"
        fleet.run_command("export", site, script_file)
        result = run_sql_file(fleet, HEADQUARTERS, script_file)
        result.check_returncode()
    rows = fleet.query_rows(HEADQUARTERS, "SELECT state, note FROM job WHERE id = 3")
    check_equal(rows, [("done", "gate code 4711")], f"the job, with stderr={result.stderr!r}")


run_scenario(replay_two_versions)
