#!/usr/bin/env python3
"""O1, O5: a table keeps its local triggers and indexes through a rebuild, or their removal is reported.

Trigger: a migration rebuilds a published local table on which the site has its own trigger and UNIQUE index.
The control adds the column with ALTER TABLE.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

OWN_SQL = """
CREATE TABLE local_draft_history(body TEXT);
CREATE UNIQUE INDEX local_draft_job ON local_draft(job_id);
CREATE TRIGGER local_draft_update AFTER UPDATE ON local_draft BEGIN
  INSERT INTO local_draft_history VALUES (old.body);
END;
"""
REBUILD_SQL = """
CREATE TABLE local_draft_new(id INTEGER PRIMARY KEY, job_id INTEGER, body TEXT, author TEXT);
INSERT INTO local_draft_new(id, job_id, body) SELECT id, job_id, body FROM local_draft;
DROP TABLE local_draft;
ALTER TABLE local_draft_new RENAME TO local_draft;
"""


def rebuild_local_table(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters("CREATE TABLE job(id INTEGER PRIMARY KEY, notes TEXT);")
    fleet.publish_migration("CREATE TABLE local_draft(id INTEGER PRIMARY KEY, job_id INTEGER, body TEXT);")
    fleet.add_devices("a")
    fleet.execute_sql("a", OWN_SQL)
    fleet.publish_migration("ALTER TABLE local_draft ADD author TEXT;" if is_control else REBUILD_SQL)
    report = fleet.run_command("sync", "a").stderr + fleet.run_command("status", "a").stdout
    stored_names = [name for (name,) in fleet.query_rows("a", "SELECT name FROM sqlite_schema")]
    removed_names = [name for name in ("local_draft_job", "local_draft_update") if name not in stored_names]
    check_equal([name for name in removed_names if name not in report], [], "a: objects removed without a report")


run_scenario(rebuild_local_table)
