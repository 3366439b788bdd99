#!/usr/bin/env python3
"""MERGE-6: a joining site counts each team once, although another trigger follows two references within the table.

The control follows one reference.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

TRIGGER_SQL = """
CREATE TABLE local_team(team);
CREATE TABLE local_contact(manager_team, mentor_team);
CREATE TRIGGER local_first AFTER INSERT ON person WHEN (SELECT count(*) FROM person WHERE team = new.team) = 1
BEGIN INSERT INTO local_team VALUES (new.team); END;
CREATE TRIGGER local_lookup AFTER INSERT ON person BEGIN INSERT INTO local_contact
  VALUES ((SELECT team FROM person WHERE id = new.manager_id), (SELECT team FROM person WHERE id = new.{0}));
END;
"""


def join_with_two_references(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE person(id INTEGER PRIMARY KEY, manager_id, mentor_id, team)")
    fleet.publish_migration(TRIGGER_SQL.format("manager_id" if is_control else "mentor_id"))
    fleet.add_devices("author")
    fleet.execute_sql("author", "INSERT INTO person VALUES (2, NULL, NULL, 'north'), (1, 2, 2, 'north')")
    fleet.sync_all()
    fleet.add_devices("joiner")
    fleet.check_all_devices("SELECT team FROM local_team", [("north",)])


run_scenario(join_with_two_references)
