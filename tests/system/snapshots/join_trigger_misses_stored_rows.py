#!/usr/bin/env python3
"""MERGE-6, P7: on a joining site, a local INSERT trigger finds a row that was committed before its own.

With --not-null the local column is NOT NULL, so the join fails.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, PromiseViolation, SetupError, run_scenario

INDEX_SQL = """
CREATE TABLE local_path(id INTEGER PRIMARY KEY, parent_name TEXT {constraint});
CREATE TRIGGER local_path_insert AFTER INSERT ON asset WHEN new.parent_id IS NOT NULL BEGIN
  INSERT INTO local_path VALUES (new.id, (SELECT name FROM asset WHERE id = new.parent_id));
END;
INSERT INTO local_path SELECT child.id, parent.name FROM asset child JOIN asset parent ON parent.id = child.parent_id;
"""


def join_with_parent_lookup(fleet: Fleet, is_control: bool) -> None:
    parent_id = 1 if is_control else 9
    fleet.start_headquarters(
        f"""CREATE TABLE asset(id INTEGER PRIMARY KEY, parent_id INT REFERENCES asset, name TEXT);
        INSERT INTO asset VALUES ({parent_id}, NULL, 'boiler'), (2, {parent_id}, 'valve')"""
    )
    fleet.publish_migration(INDEX_SQL.format(constraint="NOT NULL" if "--not-null" in sys.argv else ""))
    try:
        fleet.add_devices("b")
    except SetupError as error:
        raise PromiseViolation(str(error)) from error
    fleet.sync_all()
    fleet.check_all_devices("SELECT * FROM local_path", [(2, "boiler")])


run_scenario(join_with_parent_lookup)
