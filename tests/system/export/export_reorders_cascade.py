#!/usr/bin/env python3
"""OPS-12: the script of 'export --unreplicated' must not delete a row that its author kept."""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, HEADQUARTERS, check_equal, run_scenario
from support.recovery import JOB_SQL, run_sql_file

LINE_SQL = """
CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job(id) ON DELETE CASCADE, amount INTEGER);
INSERT INTO line VALUES (1, 1, 5);
"""


def replay_exported_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + LINE_SQL)
    fleet.join_site("old", "device")
    fleet.add_devices("new")
    fleet.run_command("backup", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.execute_sql("old", "UPDATE line SET job_id = 2")
    fleet.execute_sql("old", "PRAGMA foreign_keys = ON; DELETE FROM job WHERE id = 1")
    fleet.execute_sql("old", "UPDATE line SET amount = 7")
    if not is_control:
        fleet.sync_device("old")  # Seals the three edits into one batch.

    # The only depot loses its disk, and the old laptop is revoked, so export is the remaining way.
    fleet.kill_server(HEADQUARTERS)
    shutil.rmtree(fleet.root / HEADQUARTERS)
    fleet.run_command("restore", HEADQUARTERS, fleet.root / "hq.backup")
    fleet.run_command("revoke", HEADQUARTERS, "old")
    fleet.run_command("export", "old", fleet.root / "unsent.sql", "--unreplicated")
    check_equal(run_sql_file(fleet, "new", fleet.root / "unsent.sql").stderr, "", "errors of the script")
    fleet.check_all_devices("SELECT * FROM line", [(1, 2, 7)])


run_scenario(replay_exported_edits)
