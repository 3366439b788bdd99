#!/usr/bin/env python3
"""S1, D5: a `migrate` that reports "cannot reserve the publication" publishes nothing, also after a restore.

The voter is killed as it stores its acceptance. The operator abandons the file, which drops a column, and publishes another.
Trigger: headquarters is restored from an earlier backup in between. The control only restarts it. Needs strace.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from failed_migrate_is_published_later import SCHEMA_SQL, kill_voter_at_acceptance, wait_for_voter
from fleet import HEADQUARTERS, Fleet, MissingPrerequisite, SetupError, check_equal, run_scenario, wait_until
from support.recovery import stop_server

COLUMNS_SQL = "SELECT name FROM pragma_table_info('job')"


def restore_after_failed_migration(fleet: Fleet, is_control: bool, is_directory_lost: bool = False) -> None:
    if shutil.which("strace") is None:
        raise MissingPrerequisite("strace is missing")
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_depot("north")
    wait_for_voter(fleet, "north")
    backup_file = fleet.root / "hq.backup"
    fleet.run_command("backup", HEADQUARTERS, backup_file)

    directory = fleet.root / "migrations"
    (directory / "V2__drop_hours.sql").write_text("ALTER TABLE job DROP hours")
    tracer = kill_voter_at_acceptance(fleet)
    result = fleet.run_command("migrate", HEADQUARTERS, directory, "--yes", expected_code=None)
    fleet.kill_server("north")
    tracer.wait()
    if result.returncode == 0:
        return  # The kill has missed the acceptance, and the migration is published.
    if "cannot reserve the publication" not in result.stderr:
        raise SetupError(f"migrate failed with stderr={result.stderr}")
    stop_server(fleet, HEADQUARTERS)
    if not is_control:
        if is_directory_lost:
            shutil.rmtree(fleet.root / HEADQUARTERS)
        fleet.run_command("restore", HEADQUARTERS, backup_file)
    fleet.start_server("north")
    fleet.start_server(HEADQUARTERS)

    (directory / "V2__drop_hours.sql").unlink()
    (directory / "V2__add_note.sql").write_text("ALTER TABLE job ADD note TEXT")

    def has_migrated() -> bool:
        fleet.run_command("migrate", HEADQUARTERS, directory, "--yes", expected_code=None)
        return fleet.query_rows(HEADQUARTERS, COLUMNS_SQL) != [("id",), ("hours",)]

    wait_until(has_migrated, "hq has schema_version=2")
    check_equal(fleet.query_rows(HEADQUARTERS, COLUMNS_SQL), [("id",), ("hours",), ("note",)], "the columns at site=hq")


if __name__ == "__main__":
    run_scenario(restore_after_failed_migration)
