#!/usr/bin/env python3
"""MERGE-6: on a joining site, a local INSERT trigger finds the parent row through a self-join.

The trigger selects its row by id = new.id, and the parent has the greater key. The control's parent has the smaller.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

MIGRATION = """
CREATE TABLE local_parent(id, parent_name);
CREATE TRIGGER local_parent_insert AFTER INSERT ON job BEGIN
  INSERT INTO local_parent SELECT child.id, parent.name
  FROM job AS child JOIN job AS parent ON parent.id = child.parent_id WHERE child.id = new.id;
END;
"""


def join_with_self_join(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, parent_id REFERENCES job(id), name TEXT)")
    fleet.publish_migration(MIGRATION)
    fleet.add_devices("a")
    parent_id = 1 if is_control else 9
    fleet.execute_sql("a", f"INSERT INTO job VALUES ({parent_id}, NULL, 'plant'), (3, {parent_id}, 'pump')")
    fleet.sync_all()
    fleet.add_devices("b")
    fleet.check_all_devices("SELECT * FROM local_parent", [(3, "plant")])


run_scenario(join_with_self_join)
