#!/usr/bin/env python3
"""P1: a `restore` over a depot keeps the logged edits of a schema version that the backup lacks.

Drift stops the merges of the fleet's only depot, which then acknowledges an edit of a laptop that is stolen.
Trigger: the backup precedes the edit's schema version, which only another laptop can return. In the control it follows.
`export --missing-from` must also have the edits of a log that the exported directory has not merged.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario, wait_until
from repeated_restore_discards_kept_log import STATE_QUERY, prepare_fleet, push_edit_and_lose_author, restore_backup
from support.sync_processes import try_sync

PENDING_LOG_WARNING = "logged edits of a schema version that the restored backup lacks"


def has_pending_log(fleet: Fleet) -> bool:
    return PENDING_LOG_WARNING in str(fleet.get_status("hq")["warnings"])


def restore_before_migration(fleet: Fleet, is_control: bool) -> None:
    prepare_fleet(fleet)
    fleet.publish_migration("ALTER TABLE job ADD priority INTEGER;")
    fleet.sync_all()
    if is_control:
        fleet.run_command("backup", "hq", fleet.root / "hq.backup")
    fleet.execute_sql("hq", "ALTER TABLE job ADD remark TEXT")
    push_edit_and_lose_author(fleet)

    fleet.copy_site("hq", "old-hq")
    fleet.execute_sql("old-hq", "ALTER TABLE job DROP remark")
    check_equal(fleet.query_rows("old-hq", STATE_QUERY), [("new",)], "the state before any merge")
    output = restore_backup(fleet) + restore_backup(fleet)
    check_equal((PENDING_LOG_WARNING in output, has_pending_log(fleet)), (not is_control,) * 2, f"warnings ({output=})")
    script_file = fleet.root / "missing.sql"
    fleet.run_command("export", "old-hq", script_file, "--missing-from", fleet.root / "hq")
    check_true("'done'" in script_file.read_text(), f"the script has the edit: {script_file.read_text()!r}")
    shutil.rmtree(fleet.root / "old-hq")

    fleet.start_server("hq")
    wait_until(lambda: try_sync(fleet, "ben").returncode == 0, "ben returns schema_version=2")
    check_true("log.db" not in output, f"restore reports no loss of the log: {output=}")
    wait_until(lambda: not has_pending_log(fleet), "hq imports the replaced log")
    fleet.sync_device("ben")
    check_equal(fleet.query_rows("ben", STATE_QUERY), [("done",)], "the state at ben")


run_scenario(restore_before_migration)
