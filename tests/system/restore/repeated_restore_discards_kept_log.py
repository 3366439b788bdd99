#!/usr/bin/env python3
"""B1, D1, X2: a `restore` over a depot keeps the edits that its log has and `data.db` has not merged.

The fleet's only depot acknowledges an edit of a laptop that is then stolen. Its `data.db` is corrupt, and the operator
restores the backup, which keeps the log. Trigger: the operator repeats the command before the depot has started.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until
from support.sync_processes import JOB_SQL, corrupt_table, stop_server, try_sync

STATE_QUERY = "SELECT state FROM job WHERE id = 1"


def prepare_fleet(fleet: Fleet) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("ana", "ben")
    fleet.run_command("backup", "hq", fleet.root / "hq.backup")


def push_edit_and_lose_author(fleet: Fleet) -> None:
    fleet.execute_sql("ana", "UPDATE job SET state = 'done' WHERE id = 1")
    fleet.sync_device("ana")
    shutil.rmtree(fleet.root / "ana")
    stop_server(fleet, "hq")


def restore_backup(fleet: Fleet) -> str:
    return " ".join(fleet.run_command("restore", "hq", fleet.root / "hq.backup").stderr.split())


def check_edit_kept(fleet: Fleet, output: str) -> None:
    fleet.start_server("hq")
    wait_until(lambda: try_sync(fleet, "ben").returncode == 0, "ben syncs")
    rows = fleet.query_rows("ben", STATE_QUERY)
    check_equal(rows, [("done",)], f"the state at ben ({output=})")


def repeat_restore(fleet: Fleet, is_control: bool) -> None:
    prepare_fleet(fleet)
    push_edit_and_lose_author(fleet)
    corrupt_table(fleet, "hq", "job")
    output = restore_backup(fleet)
    if not is_control:
        output += restore_backup(fleet)
    check_edit_kept(fleet, output)


if __name__ == "__main__":
    run_scenario(repeat_restore)
