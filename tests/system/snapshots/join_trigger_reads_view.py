#!/usr/bin/env python3
"""MERGE-6: on a joining site, a trigger finds an earlier row of its table through a view.

Trigger: other queries of the table match a group and a parent row. The control omits them.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

VIEW_LOOKUP_SQL = """
CREATE VIEW mentor AS SELECT id, team FROM person;
CREATE TABLE local_mentor(person_id, team);
CREATE TRIGGER local_mentor_insert AFTER INSERT ON person
BEGIN INSERT INTO local_mentor SELECT new.id, team FROM mentor WHERE id = new.mentor_id; END;
"""
TABLE_LOOKUP_SQL = """
CREATE TABLE local_team(team PRIMARY KEY, person_count);
CREATE TABLE local_manager(person_id, team);
CREATE TRIGGER local_team_insert AFTER INSERT ON person BEGIN
  INSERT OR REPLACE INTO local_team VALUES (new.team, (SELECT count(*) FROM person WHERE team = new.team));
  INSERT INTO local_manager SELECT new.id, team FROM person WHERE id = new.manager_id;
END;
"""


def join_with_view_lookup(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE person(id INTEGER PRIMARY KEY, manager_id, mentor_id, team)")
    fleet.publish_migration(VIEW_LOOKUP_SQL + ("" if is_control else TABLE_LOOKUP_SQL))
    fleet.add_devices("author")
    fleet.execute_sql("author", "INSERT INTO person VALUES (2, NULL, NULL, 'north'), (1, NULL, 2, 'south')")
    fleet.sync_all()
    fleet.add_devices("joiner")
    fleet.check_all_devices("SELECT * FROM local_mentor", [(1, "north")])


run_scenario(join_with_view_lookup)
