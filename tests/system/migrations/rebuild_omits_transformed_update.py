#!/usr/bin/env python3
"""P1, SEC-5, SCHEMA-6: a rebuild without log.db lists an update whose column a later migration has transformed.

The control keeps log.db.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, stop_server, try_sync
from fleet import Fleet, SetupError, check_equal, run_scenario
from support.depot_links import poll_until, wait_for_depot_links, wait_for_held_edits

PRICE_QUERY = "SELECT price FROM job WHERE id = 1"


def rebuild_after_transform(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_depot("north")
    fleet.add_devices("a")
    wait_for_depot_links(fleet)
    stop_server(fleet, "hq")
    fleet.execute_sql("north", "UPDATE job SET price = 77 WHERE id = 1")
    try_sync(fleet, "a", "north")
    if fleet.query_rows("a", PRICE_QUERY) != [(77,)]:
        raise SetupError("a did not pull the update")
    fleet.kill_server("north")
    if not is_control:  # The trigger.
        for log_file in (fleet.root / "a").glob("log.db*"):
            log_file.unlink()
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    fleet.publish_migration("UPDATE job SET price = price * 100;")
    exit_code = try_sync(fleet, "a").returncode
    wait_for_held_edits(fleet, "hq")
    held = fleet.query_rows("hq", "SELECT reason, edit_count FROM syncline_quarantine")
    fleet.run_command("quarantine", "hq", "--release", expected_code=None)
    poll_until(lambda: fleet.query_rows("hq", PRICE_QUERY) == [(7700,)], 60)
    fleet.sync_all()
    check_equal(
        [fleet.query_rows(site, PRICE_QUERY) for site in ("hq", "a")],
        [[(7700,)]] * 2,
        f"prices after --release, with {exit_code=} and {held=} before it",
    )


run_scenario(rebuild_after_transform)
