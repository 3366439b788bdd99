#!/usr/bin/env python3
"""OPS-5, SCHEMA-5: a late edit reaches a restored depot before recover runs. Its transformed value must stay."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, run_scenario, wait_until
from support.recovery import JOB_SQL, advance_clocks, stop_server, try_sync_all
from support.restores import restore_without_log

PRICE_QUERY = "SELECT price, cents FROM job WHERE id = 1"


def recover_after_late_edit(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("a", "late")
    fleet.publish_migration("ALTER TABLE job ADD cents INTEGER; UPDATE job SET cents = price * 100;")
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.execute_sql(HEADQUARTERS, "INSERT INTO job VALUES (3, 'new', 30, 3000)")
    fleet.sync_device("a")
    advance_clocks(fleet, "+12d")  # Site a collects the row clock of that INSERT.
    for state in ("open", "done"):
        fleet.run_command("sql", "a", f"UPDATE job SET state = '{state}' WHERE id = 2")
        fleet.sync_device("a")

    stop_server(fleet, HEADQUARTERS)
    restore_without_log(fleet, HEADQUARTERS, fleet.root / "hq.backup")
    (fleet.root / "a/log.db").unlink()  # No log has the lost edits, as after 64 MiB of traffic.
    fleet.start_server(HEADQUARTERS)
    fleet.run_command("sql", "late", "UPDATE job SET price = 11 WHERE id = 1")
    if not is_control:
        fleet.sync_device("late")
        wait_until(
            lambda: fleet.query_rows(HEADQUARTERS, PRICE_QUERY) == [(11, 1100)], "the depot merges the late edit"
        )
    fleet.run_command("sync", "a", expected_code=None)
    fleet.run_command("snapshot", "a", fleet.root / "a.snapshot")
    fleet.run_command("recover", HEADQUARTERS, fleet.root / "a.snapshot")
    try_sync_all(fleet)
    try_sync_all(fleet)
    fleet.check_all_devices(PRICE_QUERY, [(11, 1100)])


run_scenario(recover_after_late_edit)
