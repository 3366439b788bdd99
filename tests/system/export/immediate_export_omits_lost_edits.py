#!/usr/bin/env python3
"""P1, OPS-12: the 'export' that the warning of 'restore' advises contains the edits that only replaced-1 has.

Trigger: headquarters saves one edit under version 2 while it serves, and one while it is stopped. No other site
receives them. It is restored to version 1, and replaced-1 is exported at once. In the control it is stopped for both.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_true, run_scenario, wait_until
from support.recovery import JOB_SQL, stop_server


def export_before_rejection(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.publish_migration("ALTER TABLE job ADD note TEXT;")
    if is_control:
        stop_server(fleet, HEADQUARTERS)
    fleet.execute_sql(HEADQUARTERS, "UPDATE job SET state = 'invoiced' WHERE id = 1")
    if not is_control:
        pending_sql = "SELECT pending_edit_count FROM syncline_status"
        wait_until(lambda: fleet.query_rows(HEADQUARTERS, pending_sql) == [(0,)], "pending_edit_count=0")
        stop_server(fleet, HEADQUARTERS)
    fleet.execute_sql(HEADQUARTERS, "INSERT INTO job(id) VALUES (77)")
    warning = fleet.run_command("restore", HEADQUARTERS, fleet.root / "hq.backup").stderr
    result = fleet.run_command("export", "hq/replaced-1", fleet.root / "unsent.sql")
    check_true(
        "invoiced" in (fleet.root / "unsent.sql").read_text(),
        f"the script lacks state='invoiced' (restore_warning={warning!r}, output={result.stdout + result.stderr!r})",
    )


run_scenario(export_before_rejection)
