#!/usr/bin/env python3
"""L4, P12, R2: a late row that was corrected, shown, and then deleted by its own author is not a missed edit."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until

SCHEMA_SQL = """
CREATE TABLE crew(id TEXT PRIMARY KEY NOT NULL);
CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, title TEXT, crew_id TEXT REFERENCES crew);
INSERT INTO crew VALUES ('c1');
INSERT INTO job VALUES ('j1', 'pump', 'c1');
"""
MIGRATION_SQL = """
CREATE TABLE assignment(
  job_id TEXT NOT NULL REFERENCES job ON DELETE CASCADE, crew_id TEXT NOT NULL, PRIMARY KEY(job_id, crew_id));
INSERT INTO assignment SELECT id, crew_id FROM job WHERE crew_id IS NOT NULL;
ALTER TABLE job DROP crew_id;
"""
LIST_SQL = "SELECT dropped_value_count FROM syncline_status"


def delete_corrected_row(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO job VALUES ('j2', 'valve', 'c1')")
    if is_control:
        fleet.sync_device("a")  # The trigger is that the INSERT is late.
        wait_until(lambda: len(fleet.query_rows("hq", "SELECT id FROM job")) == 2, "hq has the job")
    fleet.publish_migration(MIGRATION_SQL)

    def has_assignment() -> bool:
        fleet.sync_device("a")
        return len(fleet.query_rows("a", "SELECT * FROM assignment")) == 2

    wait_until(has_assignment, "a shows the late job's assignment", 120)
    fleet.execute_sql("a", "DELETE FROM job WHERE id = 'j2'")  # By default, a plain client runs no cascade.
    for _ in range(6):
        fleet.sync_device("a")
        time.sleep(3)
    check_equal(
        [fleet.query_rows(site, LIST_SQL) for site in ("hq", "a")], [[(0,)], [(0,)]], "listed values at hq and a"
    )


if __name__ == "__main__":
    run_scenario(delete_corrected_row)
