#!/usr/bin/env python3
"""SEC-4, SEC-5, P8: `quarantine --release AUTHOR` applies no value that the revoked depot wrote.

The reporting laptop has lost log.db. The control keeps it.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, stop_server, try_sync
from fleet import Fleet, SetupError, check_equal, run_scenario, wait_until
from support.depot_links import poll_until, wait_for_depot_links, wait_for_held_edits

PRICE_QUERY = "SELECT price FROM job WHERE id = 3"


def release_one_author(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_depot("north")
    fleet.add_devices("author", "reader")
    wait_for_depot_links(fleet)
    stop_server(fleet, "hq")
    fleet.execute_sql("author", "INSERT INTO job VALUES (3, 'billed', 30)")
    try_sync(fleet, "author", "north")
    wait_until(lambda: fleet.query_rows("north", PRICE_QUERY) == [(30,)], "north has job 3")
    fleet.execute_sql("north", "UPDATE job SET price = 9999 WHERE id = 3")
    try_sync(fleet, "reader", "north")
    if fleet.query_rows("reader", PRICE_QUERY) != [(9999,)]:
        raise SetupError("reader did not pull the update")
    fleet.kill_server("north")
    if not is_control:  # The trigger.
        for log_file in (fleet.root / "reader").glob("log.db*"):
            log_file.unlink()
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")
    fleet.sync_device("reader")
    wait_for_held_edits(fleet, "hq")
    fleet.run_command("quarantine", "hq", "--release", "author")
    time.sleep(2)
    wait_until(lambda: bool(fleet.query_rows("hq", PRICE_QUERY)), "hq applies the released INSERT")
    released_rows = fleet.query_rows("hq", PRICE_QUERY)
    for site in "author", "reader", "author", "reader":  # The author pushes its original INSERT again.
        fleet.sync_device(site)
    poll_until(lambda: fleet.query_rows("hq", PRICE_QUERY) == [(30,)], 60)
    check_equal(
        (released_rows, [fleet.query_rows(site, PRICE_QUERY) for site in ("hq", "author", "reader")]),
        # Without the log only the author has price 30, so the released INSERT has the default.
        ([(30 if is_control else None,)], [[(30,)]] * 3),
        "hq's price after the release, and the final prices of hq, author and reader",
    )


run_scenario(release_one_author)
