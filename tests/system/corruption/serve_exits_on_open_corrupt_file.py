#!/usr/bin/env python3
"""P7, OPS-7: a depot replaces its corrupt data.db, and serves again, once the application has closed the file."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from support.sync_processes import JOB_SQL, corrupt_table, read_log
from fleet import Fleet, PromiseViolation, SetupError, check_equal, run_scenario, wait_until
from support.depot_links import wait_for_depot_links


def serve_corrupt_file(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_depot("north")
    wait_for_depot_links(fleet)
    corrupt_table(fleet, "north", "job")
    with fleet.open_database("north") as application:
        if not is_control:
            application.execute("SELECT count(*) FROM sqlite_schema").fetchall()  # The trigger.
        fleet.execute_sql("hq", "INSERT INTO job VALUES (3, 'new', 30)")
        time.sleep(10)

    def has_exited_or_recovered() -> bool:
        result = fleet.run_command("sql", "north", "SELECT state FROM job WHERE id = 3", expected_code=None)
        return fleet.servers["north"].poll() is not None or "new" in result.stdout

    try:
        wait_until(
            lambda: fleet.servers["north"].poll() is not None or (fleet.root / "north/corrupt-1").exists(),
            "serve replaces data.db",
        )
        wait_until(has_exited_or_recovered, "north has the new job")
    except SetupError as error:
        raise PromiseViolation(str(error)) from error
    check_equal(fleet.servers["north"].poll(), None, f"exit code of serve ({read_log(fleet, 'north')[-400:]})")


run_scenario(serve_corrupt_file)
