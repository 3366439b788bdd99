#!/usr/bin/env python3
"""T2, O3: if leaving a partition moves local rows to `local_removed_*`, `status` warns and names that table.

In one sync, the laptop leaves `southland` and applies a migration that computes rows there.
The control syncs between the migration and `subscribe`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario
from support.partitions import start_regional_fleet

LOCAL_SQL = """
CREATE TABLE local_form(region TEXT, job_id INTEGER, draft TEXT, PRIMARY KEY(region, job_id));
INSERT INTO local_form SELECT region, id, 'typed by the technician' FROM job;
CREATE TRIGGER local_insert_form AFTER INSERT ON job BEGIN
  INSERT INTO local_form(region, job_id) VALUES (new.region, new.id);
END;
CREATE TRIGGER local_delete_form AFTER DELETE ON job BEGIN
  DELETE FROM local_form WHERE region = old.region AND job_id = old.id;
END;
"""


def leave_partition_with_migration(fleet: Fleet, is_control: bool) -> None:
    start_regional_fleet(fleet, van="northland southland")
    fleet.run_command("join", "van", "--credentials", fleet.root / "van.credentials")
    fleet.execute_sql("van", LOCAL_SQL)
    fleet.publish_migration("ALTER TABLE job ADD part_id INTEGER; UPDATE job SET part_id = (SELECT min(id) FROM part);")
    if is_control:
        fleet.sync_device("van")
    fleet.run_command("subscribe", "hq", "van", "northland")
    fleet.sync_device("van")
    regions = fleet.query_rows("van", "SELECT region FROM local_form")
    warnings = fleet.get_status("van")["warnings"]
    check_true(
        ("southland",) in regions or "local_removed_local_form" in str(warnings),
        f"the draft of southland has left local_form without a warning: regions={regions}, warnings={warnings}",
    )


run_scenario(leave_partition_with_migration)
