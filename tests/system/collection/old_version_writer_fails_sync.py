#!/usr/bin/env python3
"""B9, COLLECT-2: a connected laptop on a two-week-old schema version keeps updating one row; others' rounds
complete."""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.clocks import DAY_S, Proxy, collect_row_clocks, create_clocks, run_sync, start_watch
from fleet import Fleet, check_equal, run_scenario, wait_until

UPDATE_PERIOD_S = 0.5
ROUND_TRIP_S = 0.3
MAX_UPDATE_COUNT = 400


def update_row_continuously(
    fleet: Fleet, is_control: bool, edit_sql: str = "UPDATE job SET reading = reading + 1 WHERE id = 1"
) -> None:
    fleet.uses_barrier = False  # The writer never lets the depot become idle.
    clocks = create_clocks(fleet)
    fleet.start_headquarters(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT, reading INTEGER); INSERT INTO job VALUES (1, '', 0);"
    )
    fleet.add_devices("writer", "reader")
    if not is_control:
        fleet.run_command("pin", "writer", 1)  # The trigger.
    fleet.publish_migration("ALTER TABLE job ADD priority INTEGER;")
    run_sync(fleet, "reader")
    clocks.advance_time(14 * DAY_S)
    collect_row_clocks(clocks, "reader")
    fleet.addresses["proxy"] = Proxy(fleet.addresses["hq"], delay_s=ROUND_TRIP_S / 2).address
    start_watch(clocks, "writer")
    stop_event = threading.Event()

    def update_row() -> None:
        for job_id in range(1, MAX_UPDATE_COUNT + 1):
            if not stop_event.wait(UPDATE_PERIOD_S):
                clocks.execute_sql("writer", edit_sql.format(job_id=job_id))

    thread = threading.Thread(target=update_row)
    thread.start()
    try:
        wait_until(
            lambda: fleet.query_rows("hq", "SELECT reading > 0 FROM job WHERE id = 1") == [(1,)], "updates arrive"
        )
        result = run_sync(fleet, "reader", "proxy", expected_code=None)
    finally:
        stop_event.set()
        thread.join()
    readings = {site: fleet.query_rows(site, "SELECT reading FROM job WHERE id = 1")[0][0] for site in ("hq", "reader")}
    check_equal(
        (result["exit_code"], readings["reader"] > 0),
        (0, True),
        f"(exit_code, reader has an update) with {readings=}, pull_problem={result.get('pull_problem')}",
    )


if __name__ == "__main__":
    run_scenario(update_row_continuously)
