#!/usr/bin/env python3
"""P7: two valid moves merge into a cycle, on which a local trigger never ends. Every site merges and names the trigger.

In the control the moves form no cycle.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario, wait_until

SCHEMA = """
CREATE TABLE asset(id INTEGER PRIMARY KEY, parent_id INTEGER);
CREATE TABLE note(id INTEGER PRIMARY KEY);
INSERT INTO asset VALUES (1, NULL), (2, 1), (3, 1);
"""
TRIGGER_SQL = """
CREATE TABLE local_depth(id INTEGER PRIMARY KEY, depth INTEGER);
CREATE TRIGGER local_depth_update AFTER UPDATE OF parent_id ON asset BEGIN
  REPLACE INTO local_depth VALUES (new.id, (
    WITH RECURSIVE ancestor(id) AS (SELECT new.parent_id UNION ALL SELECT parent_id FROM asset JOIN ancestor USING (id))
    SELECT count(id) FROM ancestor));
END;
"""
WARNING = "trigger local_depth_update missed 1 changed row"


def merge_cycle(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.publish_migration(TRIGGER_SQL)
    fleet.add_devices("a", "b", "c")
    parent_id = 0 if is_control else 2
    fleet.execute_sql("a", "UPDATE asset SET parent_id = 3 WHERE id = 2")
    fleet.execute_sql("b", f"UPDATE asset SET parent_id = {parent_id} WHERE id = 3")
    fleet.execute_sql("c", "INSERT INTO note VALUES (1)")
    fleet.sync_all()
    wait_until(lambda: fleet.query_rows("hq", "SELECT id FROM note") == [(1,)], "headquarters merges the note", 30)
    fleet.check_all_devices("SELECT * FROM asset", [(1, None), (2, 3), (3, parent_id)])
    for site in "hq", "c":
        check_equal(WARNING in str(fleet.get_status(site)["warnings"]), not is_control, f"status of {site} warns")
    check_equal(WARNING in fleet.run_command("sync", "c").stderr, not is_control, "sync warns")


run_scenario(merge_cycle)
