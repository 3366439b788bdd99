#!/usr/bin/env python3
"""P1, P7: headquarters is restored with an unsent edit older than a depot's history and log. It must still catch up."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.restores import restore_without_log


def restore_old_backup(fleet: Fleet, is_control: bool) -> None:
    fleet.environment = os.environ | {
        "JAVA_OPTS": "-Dsyncline.history.deviceMillis=2000 -Dsyncline.history.depotMillis=4000"
    }
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, revision INTEGER); INSERT INTO job VALUES (1, 0), (2, 0), (3, 0);"
    )
    fleet.add_depot("north")
    fleet.kill_server("hq")
    if not is_control:
        fleet.execute_sql(
            "hq", "UPDATE job SET revision = 1 WHERE id = 1"
        )  # The trigger: the backup has an unsent edit.
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.execute_sql("hq", "UPDATE job SET revision = 1 WHERE id = 2")
    fleet.start_server("hq")
    wait_until(
        lambda: fleet.query_rows("north", "SELECT revision FROM job WHERE id = 2") == [(1,)], "north has the edit"
    )
    ((min_horizon,),) = fleet.query_rows("north", "SELECT datetime('now', '+3 seconds')")

    def advance_horizon() -> bool:
        fleet.execute_sql("north", "UPDATE job SET revision = revision + 1 WHERE id = 3")
        return (
            fleet.query_rows("north", "SELECT collected_before_time FROM syncline_status")[0][0] or ""
        ) > min_horizon

    wait_until(advance_horizon, "north collects the edit's clock")
    fleet.kill_server("hq")
    fleet.kill_server("north")
    for path in (fleet.root / "north").glob("log.db*"):  # Has the effect of the log's retention.
        path.unlink()
    restore_without_log(fleet, "hq", fleet.root / "hq.backup")
    fleet.start_server("north")
    fleet.start_server("hq")
    fleet.execute_sql("hq", "INSERT INTO job VALUES (4, 0)")
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline and fleet.query_rows("hq", "SELECT * FROM job") != fleet.query_rows(
        "north", "SELECT * FROM job"
    ):
        time.sleep(1)
    check_equal(
        fleet.query_rows("hq", "SELECT * FROM job"),
        fleet.query_rows("north", "SELECT * FROM job"),
        f"hq's jobs after 60 s, while north holds {fleet.query_rows('north', 'SELECT reason, edit_count FROM syncline_quarantine')}",
    )


run_scenario(restore_old_backup)
