#!/usr/bin/env python3
"""A joining site fires a trigger for the first row of each group, although it reads its table through a view and a join.

The control's groups have one row each.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, run_scenario, wait_until

TRIGGER_SQL = """
CREATE VIEW member AS SELECT id, team FROM person;
CREATE TABLE local_founder(team, person_id, manager_team);
CREATE TRIGGER local_first AFTER INSERT ON person WHEN (SELECT count(*) FROM member WHERE team = new.team) = 1 BEGIN
  INSERT INTO local_founder SELECT own.team, own.id, manager.team
  FROM person AS own LEFT JOIN person AS manager ON manager.id = own.manager_id WHERE own.id = new.id;
END;
"""


def join_with_view_and_self_join(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE person(id INTEGER PRIMARY KEY, manager_id, team)")
    fleet.publish_migration(TRIGGER_SQL)
    fleet.add_devices("author")
    further_rows = "" if is_control else ", (2, 9, 'north'), (1, 7, 'south')"
    fleet.execute_sql("author", "INSERT INTO person VALUES (9, NULL, 'north'), (7, 9, 'south')" + further_rows)
    fleet.sync_all()
    wait_until(lambda: bool(fleet.query_rows(HEADQUARTERS, "SELECT 1 FROM person")), "headquarters merges the rows")
    fleet.add_devices("joiner")
    fleet.sync_device("joiner")
    fleet.check_all_devices("SELECT * FROM local_founder ORDER BY 1", [("north", 9, None), ("south", 7, "north")])


run_scenario(join_with_view_and_self_join)
