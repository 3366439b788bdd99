#!/usr/bin/env python3
"""A feed gives each changed row once, in the values of `sql --json`, and reloads only the tables that a migration changes.

Trigger: the edits and migrations. The control reads only the new feed.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario
from support.feeds import create_mirror, run_feed_command

SCHEMA_SQL = """
CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, photo BLOB, größe REAL);
CREATE TABLE "a ""part"", b"(code TEXT COLLATE NOCASE, size REAL, note, PRIMARY KEY(code, size));
CREATE TABLE note(id INTEGER PRIMARY KEY, body TEXT);
INSERT INTO job VALUES (1, 'new', NULL, 1.5), (2, 'new', NULL, 9e999);
"""
PART = 'a "part", b'


def check_scenario(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(SCHEMA_SQL)
    fleet.add_devices("van", "desk")
    mirror = create_mirror(fleet, "desk")
    jobs = create_mirror(fleet, "desk", "--tables", "JOB, note", name="jobs")
    check_equal(set(mirror.read_reloads("job", PART, "note").values()), {"new_feed"}, "the first reasons")
    jobs.read_reloads("job", "note")
    if is_control:
        return
    position = fleet.query_rows("desk", "SELECT max(position) FROM syncline_changes")[0][0]

    fleet.execute_sql("desk", "UPDATE job SET state = 'lost' WHERE id = 1; INSERT INTO note VALUES (5, 'offline')")
    check_equal([line["key"] for line in mirror.read_changes()], [{"id": 1}, {"id": 5}], "unsent edits")
    fleet.sync_device("desk")
    check_equal(mirror.read_changes(), [], "changes after the seal")

    fleet.execute_sql(
        "van",
        """UPDATE job SET state = 'dönë' || char(10, 0x2028, 0x1F600) || CAST(x'ff' AS TEXT), photo = x'00ff' WHERE id = 1;
        DELETE FROM job WHERE id = 2; INSERT INTO "a ""part"", b" VALUES ('A"b', 2, NULL);""",
    )
    fleet.sync_all()
    check_equal(
        [(line["operation"], line["key"]) for line in mirror.read_changes() if line["table"] == "job"],
        [("upsert", {"id": 1}), ("delete", {"id": 2})],
        "merged edits",
    )
    mirror.check_tables("job", PART, "note")
    check_equal(
        set(fleet.query_rows("desk", f"SELECT table_name, row_key FROM syncline_changes WHERE position > {position}")),
        {("job", 1), ("job", 2), ("note", 5), (PART, '["a\\"b",2.0]')},
        "syncline_changes",
    )
    fleet.execute_sql("van", 'DELETE FROM "a ""part"", b"')
    fleet.publish_migration("ALTER TABLE job RENAME TO task; ALTER TABLE task RENAME state TO status;")
    fleet.sync_all()
    check_equal(mirror.read_reloads("task", PART, "note"), {"task": "migration"}, "reloads after a rename")
    fleet.publish_migration("DROP TABLE note;")
    fleet.publish_migration("CREATE TABLE note(name TEXT PRIMARY KEY); CREATE TABLE other(id INTEGER PRIMARY KEY);")
    fleet.sync_all()
    check_equal(sorted(mirror.read_reloads("task", PART, "note", "other")), ["note", "other"], "new tables")
    jobs.read_reloads("task", "note")

    run_feed_command(fleet, "acknowledge", "desk", "mirror", mirror.cursor)
    fleet.execute_sql("desk", "INSERT INTO other VALUES (7)")
    mirror.cursor = None
    check_equal([line["key"] for line in mirror.read_changes()], [{"id": 7}], "changes after the acknowledged cursor")
    feeds = json.loads(run_feed_command(fleet, "list", "desk", "--json").stdout)["feeds"]
    check_equal(
        [(feed["name"], feed["tables"], feed["pending_key_count"] > 0, feed["last_reload_reason"]) for feed in feeds],
        [("jobs", ["task", "note"], True, "migration"), ("mirror", None, False, "migration")],
        "feed list",
    )


run_scenario(check_scenario)
