#!/usr/bin/env python3
"""OPS-12: 'export' of a replaced directory writes its unconfirmed edits, not those that the fleet has applied.

Trigger: after a backup, headquarters delivers an edit that a depot then overwrites, and saves another under version 2
while it is stopped. It is restored, and replaced-1 is exported at once, as the warning of 'restore' advises.
The script reverts the depot's value. In the control the backup follows the delivered edit.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario, wait_until
from support.recovery import JOB_SQL, run_sql_file, stop_server


def replicate_state(fleet: Fleet, author: str, reader: str, state: str) -> None:
    fleet.execute_sql(author, f"UPDATE job SET state = '{state}' WHERE id = 1")
    query = "SELECT state FROM job WHERE id = 1"
    wait_until(lambda: fleet.query_rows(reader, query) == [(state,)], f"site={reader} has state={state}")


def export_after_restore(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_depot("north")
    backup_file = fleet.root / "hq.backup"
    if not is_control:
        fleet.run_command("backup", HEADQUARTERS, backup_file)
    replicate_state(fleet, HEADQUARTERS, "north", "started")
    if is_control:
        fleet.run_command("backup", HEADQUARTERS, backup_file)
    replicate_state(fleet, "north", HEADQUARTERS, "paid")
    fleet.publish_migration("ALTER TABLE job ADD note TEXT;")
    wait_until(lambda: fleet.get_status("north")["schema_version"] == 2, "site=north has schema_version=2")
    stop_server(fleet, HEADQUARTERS)
    fleet.execute_sql(HEADQUARTERS, "UPDATE job SET note = 'unsent' WHERE id = 1")

    warning = fleet.run_command("restore", HEADQUARTERS, backup_file).stderr
    output = fleet.run_command("export", "hq/replaced-1", fleet.root / "unsent.sql").stdout
    run_sql_file(fleet, "north", fleet.root / "unsent.sql").check_returncode()
    rows = fleet.query_rows("north", "SELECT state, note FROM job WHERE id = 1")
    check_equal(rows, [("paid", "unsent")], f"job 1 at north (restore_warning={warning!r}, export_output={output!r})")


run_scenario(export_after_restore)
