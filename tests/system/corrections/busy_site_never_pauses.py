#!/usr/bin/env python3
"""B3: a laptop that keeps saving migrates, also if further batches arrive during each of its merges.

Headquarters updates a row every 30 ms. Trigger: a local trigger makes each merge of that row take longer than that.
"""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario, wait_until
from support.depot_links import poll_until
from support.migrations import VERSION_QUERY
from support.sync_processes import start_watch
from support.write_pauses import BACKFILL_SQL, SCHEMA_SQL, keep_saving

METER_SQL = "CREATE TABLE meter(id INTEGER PRIMARY KEY, reading INTEGER); INSERT INTO meter VALUES (1, 0);"
SLOW_TRIGGER_SQL = """
CREATE TABLE local_audit(size INTEGER);
CREATE TRIGGER local_meter_update AFTER UPDATE ON meter BEGIN
  INSERT INTO local_audit VALUES (length(randomblob(200000000)));
END;
"""
MIGRATION_TIMEOUT_S = 300


def update_meter(fleet: Fleet, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.03):
        fleet.execute_sql("hq", "UPDATE meter SET reading = reading + 1")


def migrate_during_merges(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL + METER_SQL)
    fleet.add_devices("ana")
    if not is_control:
        fleet.execute_sql("ana", SLOW_TRIGGER_SQL)
    start_watch(fleet, "ana")
    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as executor, keep_saving(fleet, "ana"):
        updates = executor.submit(update_meter, fleet, stop_event)
        try:
            wait_until(lambda: fleet.query_rows("ana", "SELECT reading FROM meter") != [(0,)], "ana merges an update")
            fleet.publish_migration(BACKFILL_SQL)
            has_migrated = poll_until(lambda: fleet.query_rows("ana", VERSION_QUERY) == [(2,)], MIGRATION_TIMEOUT_S)
        finally:
            stop_event.set()
        updates.result()
    check_true(has_migrated, f"site=ana has not migrated within {MIGRATION_TIMEOUT_S=}")


run_scenario(migrate_during_merges)
