#!/usr/bin/env python3
"""MERGE-6: a joining site fires a trigger that acts on the first row of a group and also looks up a parent row."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

MIGRATION = """
CREATE TABLE local_category(name TEXT);
CREATE TRIGGER local_category_insert AFTER INSERT ON job
WHEN NOT EXISTS (SELECT 1 FROM job WHERE category = new.category AND id != new.id) BEGIN
  INSERT INTO local_category VALUES (coalesce({0}, new.category));
END;
"""


def join_with_grouped_rows(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, parent_id INT, category TEXT)")
    lookup = "NULL" if is_control else "(SELECT category FROM job WHERE id = new.parent_id)"
    fleet.publish_migration(MIGRATION.format(lookup))
    fleet.add_devices("a")
    fleet.execute_sql("a", "INSERT INTO job VALUES (1, NULL, 'pump'), (2, 1, 'pump')")
    fleet.sync_all()
    fleet.add_devices("b")
    fleet.check_all_devices("SELECT name FROM local_category", [("pump",)])


run_scenario(join_with_grouped_rows)
