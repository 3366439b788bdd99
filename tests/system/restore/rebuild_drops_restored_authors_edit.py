#!/usr/bin/env python3
"""P1, SEC-5: a rebuild lists a revoked depot's edit although its author was restored and has written since.

The author commits 70 batches after its restore, or 1 with --without-log, where the reader has lost log.db.
In the control it commits none.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, start_watch, stop_server, try_sync
from fleet import Fleet, SetupError, check_equal, run_scenario, wait_until
from support.depot_links import poll_until, wait_for_depot_links, wait_for_held_edits

JOB_QUERY = "SELECT state FROM job WHERE id = 3"


def rebuild_after_author_restore(fleet: Fleet, is_control: bool) -> None:
    is_log_lost = "--without-log" in sys.argv
    fleet.start_headquarters(JOB_SQL)
    fleet.add_depot("north")
    fleet.add_devices("author", "reader")
    fleet.run_command("backup", "author", fleet.root / "author.backup")
    wait_for_depot_links(fleet)
    stop_server(fleet, "hq")
    fleet.execute_sql("author", "INSERT INTO job VALUES (3, 'billed', 30)")
    for site in "author", "reader":
        try_sync(fleet, site, "north")
    if fleet.query_rows("reader", JOB_QUERY) != [("billed",)]:
        raise SetupError("reader did not pull job 3")
    fleet.kill_server("north")
    if is_log_lost:
        for log_file in (fleet.root / "reader").glob("log.db*"):
            log_file.unlink()
    shutil.rmtree(fleet.root / "author")
    fleet.run_command("restore", "author", fleet.root / "author.backup")
    fleet.start_server("hq")
    fleet.run_command("revoke", "hq", "north")

    start_watch(fleet, "author", "--depot", fleet.addresses["hq"])
    for price in range(100, 100 + (0 if is_control else 1 if is_log_lost else 70)):
        fleet.execute_sql("author", f"UPDATE job SET price = {price} WHERE id = 1")
        wait_until(
            lambda price=price: fleet.query_rows("hq", "SELECT price FROM job WHERE id = 1") == [(price,)],
            f"hq has {price=}",
        )
    stop_server(fleet, "watch")

    exit_codes = [try_sync(fleet, "reader").returncode for _ in range(2)]
    wait_for_held_edits(fleet, "hq")
    held = [fleet.query_rows(site, "SELECT reason, edit_count FROM syncline_quarantine") for site in ("reader", "hq")]
    fleet.run_command("quarantine", "hq", "--release", expected_code=None)
    poll_until(lambda: fleet.query_rows("hq", JOB_QUERY) == [("billed",)], 60)
    fleet.sync_all()
    check_equal(
        [fleet.query_rows(site, JOB_QUERY) for site in ("hq", "reader", "author")],
        [[("billed",)]] * 3,
        f"job 3 after --release, with {exit_codes=} and {held=} before it",
    )


run_scenario(rebuild_after_author_restore)
