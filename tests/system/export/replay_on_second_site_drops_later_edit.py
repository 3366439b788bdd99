#!/usr/bin/env python3
"""M1, R6: of two exported edits that are replayed in the order of their times, the later one shows, as with 0.4.0.

Trigger: each laptop's script runs on its own replacement, with a sync in between. The control runs both on one site.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL, run_sql_file


def replay_on_two_sites(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana", "ben", "replacement")
    fleet.execute_sql("ana", "UPDATE job SET state = 'started' WHERE id = 1")
    fleet.execute_sql("ben", "UPDATE job SET state = 'done' WHERE id = 1")
    for author, site in (("ana", "replacement" if is_control else HEADQUARTERS), ("ben", "replacement")):
        script_file = fleet.root / f"{author}.sql"
        fleet.run_command("export", author, script_file)
        result = run_sql_file(fleet, site, script_file)
        result.check_returncode()
        fleet.sync_device("replacement")
    rows = fleet.query_rows("replacement", "SELECT state FROM job WHERE id = 1")
    check_equal(rows, [("done",)], f"the job's state, with stderr={result.stderr!r}")


run_scenario(replay_on_two_sites)
