#!/usr/bin/env python3
"""MERGE-6: a local trigger that a merge fires sees the merged rows of its parents (docs/schema.md).

Trigger: one transaction inserts a parent, moves a child to it and deletes the old parent. The child table is older,
its trigger tests `old.team_id IS NOT new.team_id`, and the parent has a local mirror. The control deletes nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA = "CREATE TABLE job(id INTEGER PRIMARY KEY)"
TEAM_SQL = """
CREATE TABLE team(id INTEGER PRIMARY KEY, name TEXT);
ALTER TABLE job ADD COLUMN team_id INT REFERENCES team(id);
CREATE TABLE local_team(id PRIMARY KEY);
CREATE TABLE local_assignment(team_name);
CREATE TRIGGER local_insert AFTER INSERT ON team BEGIN INSERT INTO local_team VALUES (new.id); END;
CREATE TRIGGER local_delete AFTER DELETE ON team BEGIN DELETE FROM local_team WHERE id = old.id; END;
CREATE TRIGGER local_update AFTER UPDATE ON job WHEN old.team_id IS NOT new.team_id BEGIN
  INSERT INTO local_assignment VALUES ((SELECT name FROM team WHERE id = new.team_id));
END;
"""


def replace_parent(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.publish_migration(TEAM_SQL)
    fleet.add_devices("a")
    fleet.execute_sql("hq", "INSERT INTO team VALUES (1, 'north'); INSERT INTO job VALUES (1, 1)")
    fleet.sync_all()
    delete_sql = "" if is_control else "DELETE FROM team WHERE id = 1;"
    fleet.execute_sql(
        "hq", f"BEGIN; INSERT INTO team VALUES (2, 'south'); UPDATE job SET team_id = 2; {delete_sql} COMMIT"
    )
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM local_assignment", [("south",)])


run_scenario(replace_parent)
