#!/usr/bin/env python3
"""MERGE-6: after a restore that keeps unsent edits, local triggers have seen each change since the backup once.

The control does not restore.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from local_objects.key_change_leaves_local_table_stale import MIRROR_SQL, SCHEMA


def restore_with_mirror(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.publish_migration(MIRROR_SQL)
    fleet.add_devices("a")
    fleet.run_command("backup", "a", fleet.root / "a.backup")
    fleet.execute_sql("hq", "DELETE FROM job WHERE id = 'a'")
    fleet.execute_sql("a", "INSERT INTO job VALUES ('c', 'hose')")
    fleet.sync_all()
    fleet.execute_sql("a", "UPDATE job SET notes = 'seal'; INSERT INTO job VALUES ('d', 'fan')")
    if not is_control:
        fleet.run_command("restore", "a", fleet.root / "a.backup")
    query = "SELECT * FROM {} ORDER BY id"
    check_equal(fleet.query_rows("a", query.format("local_copy")), fleet.query_rows("a", query.format("job")), "mirror")
    fleet.sync_all()
    fleet.check_all_devices(query.format("local_copy"), [("b", "seal"), ("c", "seal"), ("d", "fan")])
    fleet.check_all_devices("SELECT name FROM sqlite_schema WHERE name = 'local_trigger_failure'", [])


run_scenario(restore_with_mirror)
