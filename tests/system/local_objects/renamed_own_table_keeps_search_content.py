#!/usr/bin/env python3
"""SCHEMA-4: a site's full-text index still reads its own table after a migration has taken that table's name.

The site's table note becomes local_note, but content='note' stays. The control's migration uses another name.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

LOCAL_SQL = """
CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT);
INSERT INTO note VALUES (1, 'pump');
CREATE VIRTUAL TABLE local_search USING fts5(body, content='note', content_rowid='id');
INSERT INTO local_search(local_search) VALUES ('rebuild');
"""


def publish_colliding_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY)")
    fleet.add_devices("a")
    fleet.execute_sql("a", LOCAL_SQL)
    table_name = "memo" if is_control else "note"
    fleet.publish_migration(
        f"CREATE TABLE {table_name}(id INTEGER PRIMARY KEY, body TEXT); INSERT INTO {table_name} VALUES (1, 'valve');"
    )
    fleet.sync_all()
    fleet.check_all_devices("SELECT body FROM local_search('pump')", [("pump",)])


run_scenario(publish_colliding_table)
