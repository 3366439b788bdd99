#!/usr/bin/env python3
"""A mirror equals a laptop's tables after a repair, the replacement of its corrupt file, and a restore.

Trigger: those three faults. The control has none.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, check_true, run_scenario
from support.feeds import create_mirror, run_feed_command
from support.recovery import JOB_SQL, LINE_SQL, corrupt_table, drop_capture_triggers


def check_scenario(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(JOB_SQL + LINE_SQL)
    fleet.add_devices("van", "desk")
    check_equal(fleet.get_status("van")["is_caught_up"], False, "is_caught_up after join")
    fleet.sync_all()
    check_equal(fleet.query_rows("van", "SELECT is_caught_up FROM syncline_status"), [(1,)], "is_caught_up")
    mirror = create_mirror(fleet, "van")
    mirror.read_reloads("job", "line")
    fleet.run_command("backup", "van", fleet.root / "van.backup")
    if is_control:
        return

    drop_capture_triggers(fleet, "van", "job")
    fleet.execute_sql("van", "UPDATE job SET state = 'uncaptured' WHERE id = 1")
    error = run_feed_command(fleet, "read", "van", "mirror", expected_code=1).stderr
    check_true("outside a migration" in error, f"the error during drift: {error}")
    fleet.run_command("repair", "van")
    check_equal(mirror.read_reloads("job", "line").get("job"), "repair", "the reason after repair")

    fleet.execute_sql("van", "DROP TABLE _syncline_feed_block; DELETE FROM line WHERE id = 1")
    fleet.run_command("repair", "van")
    mirror.read_reloads("job", "line")

    fleet.execute_sql("desk", "INSERT INTO job VALUES (3, 'new', 30); UPDATE line SET job_id = 3 WHERE id = 2")
    fleet.sync_device("desk")
    corrupt_table(fleet, "van", "line")
    fleet.run_command("sync", "van", expected_code=None)
    fleet.sync_all()
    check_equal(mirror.read_reloads("job", "line").get("job"), "unknown_cursor", "the reason after the replacement")
    fleet.execute_sql("desk", "INSERT INTO job VALUES (4, 'new', 40)")
    fleet.sync_all()
    check_equal([line["key"] for line in mirror.read_changes()], [{"id": 4}], "changes after the replacement")

    run_feed_command(fleet, "acknowledge", "van", "mirror", mirror.cursor)
    fleet.run_command("restore", "van", fleet.root / "van.backup")
    check_equal(fleet.get_status("van")["is_caught_up"], False, "is_caught_up after restore")
    check_equal(mirror.read_reloads("job", "line").get("job"), "unknown_cursor", "the reason after restore")
    fleet.sync_all()
    mirror.read_reloads("job", "line")
    check_equal((len(mirror.rows_by_table["job"]), fleet.get_status("van")["is_caught_up"]), (4, True), "after sync")


run_scenario(check_scenario)
