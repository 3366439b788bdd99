#!/usr/bin/env python3
"""P1, OPS-12: the 'export' that the warning about incompatible deferred edits advises must contain all of them.

Trigger: headquarters serves while it saves an edit under version 2, so its own log confirms that edit. No other site
receives it. After 'restore', version 2 is published again with a statement that runs only at headquarters.
In the control the server is stopped during the edit.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario, wait_until
from support.recovery import JOB_SQL, run_sql_file, stop_server, try_sync_all


def follow_export_advice(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL)
    fleet.add_devices("laptop")
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.publish_migration("ALTER TABLE job ADD note TEXT; INSERT INTO job(id) VALUES (7);")
    if is_control:
        stop_server(fleet, HEADQUARTERS)
    fleet.execute_sql(HEADQUARTERS, "UPDATE job SET state = 'done' WHERE id = 1")
    if not is_control:
        wait_until(
            lambda: fleet.query_rows(HEADQUARTERS, "SELECT pending_edit_count FROM syncline_status") == [(0,)],
            "headquarters appends the edit to its log",
        )
        stop_server(fleet, HEADQUARTERS)
    fleet.run_command("restore", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.start_server(HEADQUARTERS)
    try_sync_all(fleet)
    fleet.run_command("migrate", HEADQUARTERS, fleet.root / "migrations", "--yes")
    for _ in range(3):
        try_sync_all(fleet)

    warnings = " ".join(fleet.get_status(HEADQUARTERS)["warnings"])
    export_output = ""
    if advice := re.search("run 'syncline export ([^']*)'", warnings):
        options = [word for word in advice[1].split() if word.startswith("--")]
        export_output = fleet.run_command("export", "hq/replaced-1", fleet.root / "unsent.sql", *options).stdout
        run_sql_file(fleet, HEADQUARTERS, fleet.root / "unsent.sql").check_returncode()
        (fleet.root / "hq/replaced-1/unsent-edits").unlink()
    for _ in range(2):
        try_sync_all(fleet)
    rows = fleet.query_rows("laptop", "SELECT state FROM job WHERE id = 1")
    check_equal(rows, [("done",)], f"state at laptop (export_output={export_output!r})")


run_scenario(follow_export_advice)
