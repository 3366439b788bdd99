#!/usr/bin/env python3
"""A laptop's application saves while a depot is unresponsive, also during the replay of a one-row script.

Trigger: the only depot is paused while a script from before the laptop's horizon runs. The control leaves it running.
"""

import signal
import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, check_equal, check_true, run_scenario
from support.clocks import DAY_S, JOB_SCHEMA_SQL, MachineClocks, collect_row_clocks
from support.recovery import run_sql_file

BUSY_TIMEOUT_S = 8


def save_during_replay(fleet: Fleet, is_control: bool) -> None:
    clocks = MachineClocks(fleet)
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("old", "new")
    clocks.execute_sql("old", "UPDATE job SET note = 'exported' WHERE id = 1")
    script_file = fleet.root / "old.sql"
    fleet.run_command("export", "old", script_file)
    clocks.advance_time(21 * DAY_S)
    collect_row_clocks(clocks, "new")
    if not is_control:
        fleet.servers[HEADQUARTERS].send_signal(signal.SIGSTOP)
    errors = []
    connection = sqlite3.connect(fleet.root / "new/data.db", timeout=BUSY_TIMEOUT_S, isolation_level=None)
    with ThreadPoolExecutor(1) as executor:
        replay = executor.submit(run_sql_file, fleet, "new", script_file)
        while not replay.done() and not errors:
            try:
                connection.executescript("BEGIN IMMEDIATE; COMMIT")
            except sqlite3.OperationalError as error:
                errors.append(str(error))
            time.sleep(0.1)
        fleet.servers[HEADQUARTERS].send_signal(signal.SIGCONT)
    connection.close()
    check_equal(replay.result().returncode, 0, f"exit code of sql ({replay.result().stderr})")
    check_true(not errors, f"a write transaction failed with {BUSY_TIMEOUT_S=}: {errors}")


run_scenario(save_during_replay)
