#!/usr/bin/env python3
"""P6, MERGE-6: a local trigger on a merged row sees the parent that the same author committed earlier.

The same merge deletes another parent row.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

# The child table is older than its parent table.
SCHEMA = """
CREATE TABLE job(id INTEGER PRIMARY KEY, site_id INTEGER REFERENCES site(id), title TEXT);
CREATE TABLE site(id INTEGER PRIMARY KEY, name TEXT);
INSERT INTO site VALUES (2, 'mill');
"""
MIGRATION = """
CREATE VIRTUAL TABLE local_search USING fts5(title, site_name);
CREATE TRIGGER local_search_insert AFTER INSERT ON job BEGIN
  INSERT INTO local_search(rowid, title, site_name) VALUES (new.id, new.title, (SELECT name FROM site WHERE id = new.site_id));
END;
"""


def search_by_parent_name(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.publish_migration(MIGRATION)
    fleet.add_devices("a", "b")
    fleet.execute_sql("a", "DELETE FROM site; INSERT INTO site VALUES (1, 'brewery')")
    fleet.sync_device("a")
    if is_control:
        fleet.sync_device("b")  # Otherwise b pulls both transactions in one round: the trigger.
    fleet.execute_sql("a", "INSERT INTO job VALUES (7, 1, 'valve')")
    fleet.sync_device("a")
    fleet.sync_device("b")
    fleet.check_all_devices("SELECT rowid FROM local_search('brewery')", [(7,)])


run_scenario(search_by_parent_name)
