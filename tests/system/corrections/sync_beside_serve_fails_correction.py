#!/usr/bin/env python3
"""Z2: `sync` at headquarters succeeds while another process corrects the same late edits.

Trigger: three `sync` commands run at once beside `serve`, after each push of late edits. The control runs none.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.sync_processes import format_series, try_sync

ROW_COUNT = 20_000


def correct_concurrently(fleet: Fleet, is_control: bool) -> None:
    fleet.uses_barrier = False  # The commands must meet the server's correction.
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT)")
    fleet.add_devices("ana")
    fleet.run_command("pin", "ana", "1")
    fleet.publish_migration(
        "CREATE TABLE job_copy(id INTEGER PRIMARY KEY, note TEXT); INSERT INTO job_copy SELECT id, note FROM job"
    )
    for index in range(3):
        fleet.execute_sql(
            "ana", f"{format_series(ROW_COUNT)} INSERT INTO job SELECT {index * ROW_COUNT} + value, 'late' FROM series"
        )
        results = [try_sync(fleet, "ana")]
        with ThreadPoolExecutor(3) as executor:
            results += executor.map(lambda site: try_sync(fleet, site), [] if is_control else ["hq"] * 3)
        check_equal([result.stderr for result in results if result.returncode], [], "the errors of `sync`")
    count_sql = "SELECT count(*) FROM job_copy"
    wait_until(lambda: fleet.query_rows("hq", count_sql) == [(3 * ROW_COUNT,)], "hq corrects every late row")


run_scenario(correct_concurrently)
