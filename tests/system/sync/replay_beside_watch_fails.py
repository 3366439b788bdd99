#!/usr/bin/env python3
"""OPS-1, QUARANTINE-5: after `unpin`, `quarantine --replay` must work beside `sync --watch`.

Trigger: a watching laptop holds 1,000,000 edits and is unpinned. Both processes replay the same batches, and the one
that reads a batch after the other has released it fails with "batch bodyId=N was removed while it was read".
`--sync` runs `sync` instead of `quarantine --replay`. The command starts three times to hit the race.
The control runs it once, without a watching process.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.clocks import FaketimeClocks, start_watch

ROW_COUNT = 1_000_000
LAPTOPS = "a", "b", "c", "d"
START_DELAYS_S = 0, 1, 2


def replay_beside_watch(fleet: Fleet, is_control: bool) -> None:
    clocks = FaketimeClocks(fleet)
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY);")
    fleet.add_devices("author", *LAPTOPS)
    for site in LAPTOPS:
        fleet.run_command("pin", site, 1)
    fleet.publish_migration("ALTER TABLE job ADD note TEXT;")
    fleet.sync_device("author")
    for first_id in range(0, ROW_COUNT, 5000):
        fleet.execute_sql(
            "author",
            f"WITH RECURSIVE n(i) AS (SELECT {first_id} UNION ALL SELECT i + 1 FROM n LIMIT 5000)"
            " INSERT INTO job SELECT i, hex(randomblob(16)) FROM n",
        )
    fleet.sync_device("author")
    command, *arguments = ["sync"] if "--sync" in sys.argv else ["quarantine", "--replay"]
    delays_s = START_DELAYS_S[:1] if is_control else START_DELAYS_S

    def run_after_delay(site: str, delay_s: float) -> subprocess.CompletedProcess[str]:
        time.sleep(delay_s)
        return fleet.run_command(command, site, *arguments, expected_code=None)

    for site in LAPTOPS:
        if not is_control:
            start_watch(clocks, site)
        fleet.sync_device(site)
        fleet.run_command("unpin", site)
        with ThreadPoolExecutor(len(START_DELAYS_S)) as executor:
            results = list(executor.map(lambda delay_s: run_after_delay(site, delay_s), delays_s))
        for result in results:
            check_equal(result.returncode, 0, f"exit code of {command} at site={site} ({result.stderr[-200:]})")
        check_equal(fleet.query_rows(site, "SELECT count(note) FROM job"), [(ROW_COUNT,)], f"rows of site={site}")


run_scenario(replay_beside_watch)
