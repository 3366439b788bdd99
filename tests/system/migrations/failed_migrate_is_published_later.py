#!/usr/bin/env python3
"""A `migrate` that reports "cannot reserve the publication" publishes nothing, or says that it still can (S1, D5).

Trigger: the voter is killed as it stores its acceptance. The operator abandons the file, which drops a column, and
publishes another one. In the control the voter is killed before `migrate`. Needs strace.
"""

import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, MissingPrerequisite, SetupError, check_equal, run_scenario, wait_until
from support.depot_links import wait_for_voter

SCHEMA_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, hours REAL); INSERT INTO job VALUES (1, 2.5);"
ACCEPTANCE_FSYNC_NUMBER = 2  # The first one stores the promise.
SETTLE_DELAY_S = 3
MAX_ATTEMPT_COUNT = 6


class MissedAcceptance(SetupError):
    """strace counts calls per thread, so the kill is late if two threads store the promise and the acceptance."""


def kill_voter_at_acceptance(fleet: Fleet) -> subprocess.Popen[bytes]:
    process_id = fleet.servers["north"].pid
    injection = f"inject=/^f.*sync:error=EIO:signal=KILL:when={ACCEPTANCE_FSYNC_NUMBER}"
    path_filter = ["-P", fleet.root / "north/control.db-wal", "-e", "trace=/^f.*sync"]
    tracer = subprocess.Popen(
        ["strace", "-qq", "-f", "-o", "/dev/null", *path_filter, "-e", injection, "-p", str(process_id)]
    )

    def is_traced() -> bool:
        try:
            statuses = [path.read_text() for path in Path(f"/proc/{process_id}").glob("task/*/status")]
        except (FileNotFoundError, ProcessLookupError):  # A thread has exited during the scan.
            return False
        return all("TracerPid:\t0" not in status for status in statuses)

    wait_until(is_traced, "strace has attached to north")
    return tracer


def abandon_failed_migration(fleet: Fleet, is_control: bool) -> None:
    if shutil.which("strace") is None:
        raise MissingPrerequisite("strace is missing")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    fleet.add_devices("ana")
    wait_for_voter(fleet, "north")

    abandoned_file = fleet.root / "migrations/V2__drop_hours.sql"
    abandoned_file.write_text("ALTER TABLE job DROP hours")
    tracer = fleet.kill_server("north") if is_control else kill_voter_at_acceptance(fleet)
    first_result = fleet.run_command("migrate", HEADQUARTERS, abandoned_file.parent, "--yes", expected_code=None)
    if tracer:
        fleet.kill_server("north")
        tracer.wait()
    if first_result.returncode != 1:
        error_type = MissedAcceptance if tracer and first_result.returncode == 0 else SetupError
        raise error_type(f"migrate hq: exit {first_result.returncode}: {first_result.stderr}")
    fleet.start_server("north")
    time.sleep(SETTLE_DELAY_S)
    if "cannot reserve the publication" not in first_result.stderr:
        return  # The command has reported another outcome, such as an undecided one.
    if fleet.get_status(HEADQUARTERS)["latest_schema_version"] != 1:
        raise SetupError("headquarters has version 2 before the second migrate")

    abandoned_file.unlink()
    (fleet.root / "migrations/V2__add_note.sql").write_text("ALTER TABLE job ADD note TEXT")
    second_result = fleet.run_command("migrate", HEADQUARTERS, abandoned_file.parent, "--yes", expected_code=None)
    fleet.sync_all()

    column_names = [name for (name,) in fleet.query_rows("ana", "SELECT name FROM pragma_table_info('job')")]
    check_equal(column_names, ["id", "hours", "note"], f"the columns at site=ana, stderr={second_result.stderr}")


def repeat_until_triggered(fleet: Fleet, is_control: bool) -> None:
    for _ in range(MAX_ATTEMPT_COUNT - 1):
        try:
            return abandon_failed_migration(fleet, is_control)
        except MissedAcceptance:
            fleet.kill_server(HEADQUARTERS)
            fleet.devices.clear()
            shutil.rmtree(fleet.root)
            (fleet.root / "migrations").mkdir(parents=True)
    abandon_failed_migration(fleet, is_control)


if __name__ == "__main__":
    run_scenario(repeat_until_triggered)
