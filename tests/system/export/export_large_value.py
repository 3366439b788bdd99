#!/usr/bin/env python3
"""OPS-12: an unsent edit has a 600 kB photo. 'syncline sql' must run the script that export writes."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.recovery import JOB_SQL, run_sql_file


def replay_exported_photo(fleet: Fleet, is_control: bool) -> None:
    byte_count = 400_000 if is_control else 600_000
    fleet.start_headquarters(JOB_SQL + "CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB);")
    fleet.join_site("old", "device")
    fleet.add_devices("new")
    fleet.execute_sql("old", f"UPDATE job SET price = 11; INSERT INTO photo VALUES (1, randomblob({byte_count}))")
    fleet.run_command("export", "old", fleet.root / "unsent.sql")
    check_equal(run_sql_file(fleet, "new", fleet.root / "unsent.sql").stderr, "", "errors of the script")
    fleet.check_all_devices("SELECT length(content) FROM photo", [(byte_count,)])


run_scenario(replay_exported_photo)
