#!/usr/bin/env python3
"""U3, P3, P7: at feature level 5, the edits of a laptop that was restored apply in the round that pushes them.

The laptop has sent 80 batches since its backup. Trigger: release 0.3.0 wrote that backup.
In the control it was written at level 5.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import LAUNCHER, Fleet, check_equal, get_previous_launcher, run_scenario, wait_until
from support.clocks import JOB_SCHEMA_SQL, NOTE_SQL
from support.row_history import create_backup, restore_backup
from support.sync_processes import start_watch, stop_server, try_sync

BATCH_COUNT = 80
HELD_SQL = "SELECT reason, edit_count FROM syncline_quarantine"


def write_after_restore(fleet: Fleet, is_control: bool, author: str = "laptop", receiver: str = "hq") -> None:
    def has_note(note: str) -> bool:
        return fleet.query_rows(receiver, "SELECT note FROM job WHERE id = 2") == [(note,)]

    def send_note_and_back_up(note: str) -> None:
        fleet.execute_sql(author, f"UPDATE job SET note = '{note}' WHERE id = 2")
        wait_until(lambda: try_sync(fleet, "laptop") and has_note(note), f"{receiver} has {note=}")
        create_backup(fleet, author)

    fleet.launcher = get_previous_launcher("0.3.0")
    fleet.start_headquarters(JOB_SCHEMA_SQL)
    fleet.add_devices("laptop")
    send_note_and_back_up("first")
    stop_server(fleet, "hq")
    fleet.launcher = LAUNCHER
    fleet.start_server("hq")
    fleet.sync_device("laptop")
    wait_until(lambda: fleet.get_status("hq")["feature_level"] >= 5, "feature_level is 5 or more")
    fleet.sync_device("laptop")
    if is_control:
        send_note_and_back_up("second")
    start_watch(fleet, "laptop")
    for number in range(BATCH_COUNT):
        fleet.execute_sql(author, f"UPDATE job SET note = 'note {number}' WHERE id = 2")
        wait_until(lambda: has_note(f"note {number}"), f"{receiver} merges")
    stop_server(fleet, "watch")
    restore_backup(fleet, author)
    fleet.execute_sql(author, "UPDATE job SET note = 'done' WHERE id = 1")
    if author == "hq":
        fleet.start_server("hq")

    def has_received_edit() -> bool:
        try_sync(fleet, "laptop")
        return fleet.query_rows(receiver, NOTE_SQL) == [("done",)] or bool(fleet.query_rows(receiver, HELD_SQL))

    wait_until(has_received_edit, f"{receiver} applies or holds the edit")
    check_equal(fleet.query_rows(receiver, HELD_SQL), [], f"the quarantine at site={receiver}")


if __name__ == "__main__":
    run_scenario(write_after_restore)
