#!/usr/bin/env python3
"""OPS-2, OPS-3, SCHEMA-10: 'restore' returns the archive, and headquarters can be backed up afterwards.

Trigger: the first sector of one archive file is damaged. Every 'backup' then fails and says to restore a backup.
The control deletes that file instead.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_true, run_scenario
from support.recovery import JOB_SQL, stop_server


def restore_archive(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.publish_migration("ALTER TABLE job DROP COLUMN price;")
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "first.backup")
    stop_server(fleet, HEADQUARTERS)
    (archive_file,) = (fleet.root / HEADQUARTERS).glob("archive/V2-*.db")
    if is_control:
        archive_file.unlink()
    else:
        archive_file.write_bytes(bytes(512) + archive_file.read_bytes()[512:])
    fleet.run_command("restore", HEADQUARTERS, fleet.root / "first.backup")
    result = fleet.run_command("backup", HEADQUARTERS, fleet.root / "second.backup", expected_code=None)
    check_true(result.returncode == 0, f"backup fails after restore: {result.stderr}")
    check_true(archive_file.read_bytes().startswith(b"SQLite format 3"), "the archive is still damaged after restore")


run_scenario(restore_archive)
