#!/usr/bin/env python3
"""M1, R6: of two exported edits of one value, the later one shows, in whichever order their scripts run.

Trigger: the later edit's script runs first, on another site. The control runs both on one site.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, SetupError, check_equal, run_scenario, wait_until
from support.recovery import JOB_SQL, run_sql_file
from support.sync_processes import try_sync

STATE_SQL = "SELECT state FROM job WHERE id = 1"


def replay_edits(fleet: Fleet, author: str, site: str) -> None:
    script_file = fleet.root / f"{author}.sql"
    fleet.run_command("export", author, script_file)
    result = run_sql_file(fleet, site, script_file)
    if result.returncode != 0:
        raise SetupError(f"sql {site}: exit {result.returncode}: {result.stderr}")


def replay_in_reverse_order(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana", "ben", "replacement")
    fleet.execute_sql("ana", "UPDATE job SET state = 'started' WHERE id = 1")
    fleet.execute_sql("ben", "UPDATE job SET state = 'done' WHERE id = 1")
    replay_edits(fleet, "ben", "replacement" if is_control else HEADQUARTERS)
    wait_until(
        lambda: try_sync(fleet, "replacement") and fleet.query_rows("replacement", STATE_SQL) == [("done",)],
        "site=replacement has the later edit",
    )
    replay_edits(fleet, "ana", "replacement")
    check_equal(fleet.query_rows("replacement", STATE_SQL), [("done",)], "the job's state at site=replacement")


run_scenario(replay_in_reverse_order)
