#!/usr/bin/env python3
"""S1, D5: a `migrate` that has failed before a backup publishes nothing after the restore of that backup.

Two files fail, each before a backup, because the voter is killed as it stores its acceptance. The last backup is restored
on a standby, which replaces headquarters. Trigger: the standby already has the earlier backup. Needs strace.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from failed_migrate_is_published_later import (
    MAX_ATTEMPT_COUNT,
    SCHEMA_SQL,
    MissedAcceptance,
    kill_voter_at_acceptance,
    wait_for_voter,
)
from fleet import HEADQUARTERS, Fleet, MissingPrerequisite, SetupError, check_equal, run_scenario, wait_until
from support.recovery import stop_server

COLUMNS_SQL = "SELECT name FROM pragma_table_info('job')"


def fail_migration(fleet: Fleet, sql: str) -> None:
    path = fleet.root / f"migrations/V{fleet.schema_version + 1}__abandoned.sql"
    path.write_text(sql)
    tracer = kill_voter_at_acceptance(fleet)
    result = fleet.run_command("migrate", HEADQUARTERS, path.parent, "--yes", expected_code=None)
    fleet.kill_server("north")
    tracer.wait()
    path.unlink()
    if "cannot reserve the publication" not in result.stderr:
        error_type = MissedAcceptance if result.returncode == 0 else SetupError
        raise error_type(f"migrate hq: exit {result.returncode}: {result.stderr}")
    fleet.start_server("north")


def restore_on_standby(fleet: Fleet) -> None:
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.run_command("restore", "standby", fleet.root / "hq.backup")


def fail_over_to_standby(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    wait_for_voter(fleet, "north")
    fail_migration(fleet, "ALTER TABLE job ADD remark TEXT")
    if not is_control:
        restore_on_standby(fleet)
    fleet.publish_migration("CREATE TABLE part(id INTEGER PRIMARY KEY)")
    wait_until(lambda: fleet.get_status("north")["schema_version"] == 2, "north has schema_version=2")
    fail_migration(fleet, "ALTER TABLE job DROP hours")
    restore_on_standby(fleet)
    stop_server(fleet, HEADQUARTERS)
    shutil.rmtree(fleet.root / HEADQUARTERS)
    (fleet.root / "standby").rename(fleet.root / HEADQUARTERS)
    fleet.start_server(HEADQUARTERS)
    (fleet.root / "migrations/V3__add_note.sql").write_text("ALTER TABLE job ADD note TEXT")

    def has_migrated() -> bool:
        fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes", expected_code=None)
        return fleet.query_rows(HEADQUARTERS, COLUMNS_SQL) != [("id",), ("hours",)]

    wait_until(has_migrated, "hq has schema_version=3")
    check_equal(fleet.query_rows(HEADQUARTERS, COLUMNS_SQL), [("id",), ("hours",), ("note",)], "the columns at site=hq")


def repeat_until_triggered(fleet: Fleet, is_control: bool) -> None:
    if shutil.which("strace") is None:
        raise MissingPrerequisite("strace is missing")
    for _ in range(MAX_ATTEMPT_COUNT - 1):
        try:
            return fail_over_to_standby(fleet, is_control)
        except MissedAcceptance:
            fleet.kill_server(HEADQUARTERS)
            shutil.rmtree(fleet.root)
            (fleet.root / "migrations").mkdir(parents=True)
    fail_over_to_standby(fleet, is_control)


run_scenario(repeat_until_triggered)
