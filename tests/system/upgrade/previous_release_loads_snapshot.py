#!/usr/bin/env python3
"""P2, P7: below feature level 4, release 0.3.0 joins and catches up from the snapshots of an upgraded depot.

In the control the depot stays on 0.3.0.
"""

import sqlite3
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import stop_server
from fleet import LAUNCHER, Fleet, PromiseViolation, check_equal, get_previous_launcher, run_scenario

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT UNIQUE, euros INTEGER);
CREATE TABLE part(name TEXT PRIMARY KEY, serial TEXT UNIQUE) WITHOUT ROWID;
INSERT INTO job VALUES (1, 'A', 1);
INSERT INTO part VALUES ('valve', 'S1');
"""


def check_unique_code(fleet: Fleet, site: str) -> None:
    check_equal(fleet.query_rows(site, "PRAGMA integrity_check"), [("ok",)], f"integrity of {site}")
    try:
        fleet.execute_sql(site, "INSERT INTO job(id, code) VALUES (99, 'A')")
    except sqlite3.IntegrityError:
        return
    raise PromiseViolation(f"{site} accepts a duplicate code")


def load_snapshots(fleet: Fleet, is_control: bool) -> None:
    fleet.launcher = old_launcher = get_previous_launcher("0.3.0")
    new_launcher = old_launcher if is_control else LAUNCHER
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("behind", "emptied")
    fleet.sync_all()
    fleet.execute_sql("behind", "INSERT INTO job VALUES (2, 'duplicate', 2)")
    stop_server(fleet, "hq")
    fleet.launcher = new_launcher
    fleet.start_server("hq")
    fleet.publish_migration("ALTER TABLE job RENAME euros TO cents; UPDATE job SET cents = cents * 100;")
    fleet.execute_sql("hq", "INSERT INTO job VALUES (3, 'duplicate', 300)")
    fleet.run_command("sync", "hq")
    stop_server(fleet, "hq")
    for path in [*(fleet.root / "hq").glob("log.db*"), *(fleet.root / "emptied").glob("data.db*")]:
        path.unlink()  # Only a snapshot has job 3 now.
    fleet.start_server("hq")

    fleet.launcher = old_launcher
    fleet.sync_device("emptied")
    fleet.launcher = new_launcher
    credentials = fleet.root / "joined.credentials"
    fleet.run_command(
        "enroll", "hq", "--name=joined", "--role=device", "--depot", fleet.addresses["hq"], "--output", credentials
    )
    fleet.launcher = old_launcher
    fleet.run_command("join", "joined", "--credentials", credentials)
    fleet.devices.append("joined")
    fleet.execute_sql("joined", "INSERT INTO job VALUES (4, 'D', 400)")
    for launcher in old_launcher, new_launcher:
        fleet.launcher = launcher
        fleet.sync_all()
        fleet.check_all_devices("SELECT id, cents FROM job", [(key, 100 * key) for key in (1, 2, 3, 4)])
        for site in fleet.devices:
            check_unique_code(fleet, site)


run_scenario(load_snapshots)
