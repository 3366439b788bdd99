#!/usr/bin/env python3
"""A8: saves proceed while a migration rewrites a large table, also after a short burst of late edits.

The file backfills the small table `job` and rewrites the large table `reading`. Trigger: the application inserts jobs
for the first seconds after the publication. Afterwards, and throughout in the control, it saves in a third table.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, SetupError, check_true, run_scenario
from support.migrations import VERSION_QUERY, write_migration
from support.sync_processes import begin_write_transaction, format_series, read_log, start_command, start_watch
from support.write_pauses import BACKFILL_SQL, PAUSE_MESSAGE, SCHEMA_SQL

LARGE_SCHEMA_SQL = f"""
CREATE TABLE visit(id INTEGER PRIMARY KEY);
CREATE TABLE reading(id INTEGER PRIMARY KEY, serial TEXT, seal TEXT);
{format_series(700_000)} INSERT INTO reading SELECT value, hex(randomblob(16)), hex(randomblob(8)) FROM series;
"""
REWRITE_SQL = """
CREATE INDEX reading_serial ON reading(serial);
CREATE INDEX reading_seal ON reading(seal);
ALTER TABLE reading ADD label TEXT;
UPDATE reading SET label = lower(serial);
"""
MAX_WAIT_CPU_S = 5  # The default busy timeout of Python's sqlite3.
BURST_DURATION_S = 10


def save_during_rewrite(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL + LARGE_SCHEMA_SQL)
    fleet.add_devices("ana")
    watcher = start_watch(fleet, "ana")
    write_migration(fleet, BACKFILL_SQL + REWRITE_SQL)
    process = start_command(fleet, "migrate", "migrate", "hq", str(fleet.root / "migrations"), "--yes")
    burst_end_time = deadline = time.monotonic() + 600
    max_wait_cpu_s = 0.0
    with fleet.open_database("ana") as connection:
        while connection.execute(VERSION_QUERY).fetchall() != [(2,)]:
            if process.poll() or time.monotonic() > deadline:
                raise SetupError(f"the laptop does not migrate; migrate has exit_code={process.returncode}")
            if process.returncode == 0:
                burst_end_time = min(burst_end_time, time.monotonic() + BURST_DURATION_S)
            table_name = "job" if not is_control and time.monotonic() < burst_end_time else "visit"
            max_wait_cpu_s = max(max_wait_cpu_s, begin_write_transaction(connection, watcher))
            connection.execute(f"INSERT INTO {table_name} DEFAULT VALUES")
            connection.execute("COMMIT")
            time.sleep(0.05)
    print(f"{max_wait_cpu_s=:.2f}")
    # A write pause blocks saves without using CPU time.
    check_true(PAUSE_MESSAGE not in read_log(fleet, "watch"), "site=ana has started a write pause")
    check_true(max_wait_cpu_s < MAX_WAIT_CPU_S, f"a save waited for {max_wait_cpu_s=:.2f}, above {MAX_WAIT_CPU_S=}")


run_scenario(save_during_rewrite)
