#!/usr/bin/env python3
"""P1, P2, OPS-1: `sync` sends edits of one table while another command migrates a large one. The first must stay
intact."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

JOB_COUNT = 20_000
SYNC_DELAYS_S = [0, 0.3, 0]  # The bug is a race, so each delay gets a migration of its own.


def build_series(row_count: int) -> str:
    return f"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count})"


def sync_during_migration(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        f"""
        CREATE TABLE invoice(id INTEGER PRIMARY KEY, hours INTEGER, rate INTEGER, memo TEXT);
        CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, customer TEXT, note TEXT);
        {build_series(1_000_000)} INSERT INTO invoice SELECT i, 7, 95, printf('%016d', i) FROM n;
        {build_series(JOB_COUNT)} INSERT INTO job SELECT i, 'new', 'customer', NULL FROM n;"""
    )
    fleet.add_devices("a")
    fleet.run_command("pin", "a", 1)
    for version, delay_s in enumerate(SYNC_DELAYS_S[:1] if is_control else SYNC_DELAYS_S, 2):
        fleet.publish_migration(
            f"ALTER TABLE invoice ADD total_{version} INTEGER; UPDATE invoice SET total_{version} = hours * rate;"
        )
        fleet.sync_device("a")
        fleet.execute_sql("a", f"UPDATE job SET state = 'state {version}'")
        fleet.run_command("pin", "a", version)
        with ThreadPoolExecutor() as executor:
            migration = executor.submit(fleet.run_command, "quarantine", "a", "--replay")
            if is_control:
                migration.result()
            time.sleep(delay_s)
            fleet.run_command("sync", "a", expected_code=None)  # The trigger: it overlaps the migration.
            migration.result()
        fleet.execute_sql("hq", f"UPDATE job SET note = 'note {version}'")
        exit_code = fleet.run_command("sync", "a", expected_code=None).returncode
        check_equal(
            fleet.query_rows("a", "SELECT state, customer, note, count(*) FROM job GROUP BY 1, 2, 3"),
            [(f"state {version}", "customer", f"note {version}", JOB_COUNT)],
            f"a's jobs after a sync with exit code {exit_code}",
        )


run_scenario(sync_during_migration)
