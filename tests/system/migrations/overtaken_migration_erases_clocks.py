#!/usr/bin/env python3
"""P1, P2, OPS-1: one process completes a migration that a slower one has begun. A newer write must still beat an
older one."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import format_series, start_command, stop_server, try_sync
from fleet import Fleet, SetupError, check_equal, run_scenario

RATE_SQL = "SELECT rate FROM quote WHERE id = 1"


def migrate_in_two_processes(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "".join(
            f"CREATE TABLE {name}(id INTEGER PRIMARY KEY, surcharge INTEGER, rate INTEGER, memo TEXT);"
            f"{format_series(row_count)} INSERT INTO {name} SELECT value, 5, 95, printf('%070d', value) FROM series;"
            for name, row_count in (("invoice", 400_000), ("quote", 40_000))
        )
    )
    fleet.add_devices("a", "offline")
    fleet.run_command("pin", "a", 1)
    fleet.execute_sql("offline", "UPDATE quote SET rate = 10 WHERE id = 1")
    stop_server(fleet, "hq")  # Keeps migrate_beside_serve_corrupts_clocks.py out of this scenario.
    fleet.publish_migration("UPDATE invoice SET rate = rate + surcharge; UPDATE quote SET rate = rate + surcharge;")
    fleet.start_server("hq")
    fleet.execute_sql("hq", "UPDATE quote SET rate = 300 WHERE id = 1")
    fleet.sync_device("a")
    fleet.run_command("unpin", "a")

    replay = start_command(fleet, "replay", "quarantine", "a", "--replay")
    with fleet.open_database("a") as application:
        while (
            replay.poll() is None and not application.execute("SELECT count(*) FROM _syncline_clock_run").fetchone()[0]
        ):
            time.sleep(0.005)
        application.execute("BEGIN IMMEDIATE")  # The process is paused while it has no write lock.
        replay.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
    if not is_control:  # The trigger. A sync that waits for the paused process is correct too.
        overtaking_sync = start_command(fleet, "sync", "sync", "a")
        deadline = time.monotonic() + 60
        while overtaking_sync.poll() is None and time.monotonic() < deadline:
            time.sleep(0.1)
    replay.send_signal(signal.SIGCONT)
    if replay.wait(300) != 0 or (not is_control and overtaking_sync.wait(300) != 0):
        raise SetupError("the replay or the sync has a non-zero exit code")

    exit_codes = [try_sync(fleet, site).returncode for site in ("offline", "a", "a")]
    check_equal(
        [fleet.query_rows(site, RATE_SQL) for site in ("hq", "a")],
        [[(300,)]] * 2,
        f"rates at hq and a after exit codes {exit_codes}",
    )


run_scenario(migrate_in_two_processes)
