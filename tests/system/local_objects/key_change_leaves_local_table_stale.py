#!/usr/bin/env python3
"""MERGE-6, SCHEMA-7: local triggers fire for edits that precede a key change.

Headquarters edits a table and then makes it STRICT. A laptop gets both in one sync; the control syncs in between.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

SCHEMA = "CREATE TABLE job(id VARCHAR(9) PRIMARY KEY, notes TEXT); INSERT INTO job VALUES ('a', 'pump'), ('b', 'valve')"
MIRROR_SQL = """
CREATE TABLE local_copy(id PRIMARY KEY, notes);
INSERT INTO local_copy SELECT id, notes FROM job;
CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_copy VALUES (new.id, new.notes); END;
CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN UPDATE local_copy SET notes = new.notes WHERE id = old.id; END;
CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN DELETE FROM local_copy WHERE id = old.id; END;
"""
REBUILD_SQL = """
CREATE TABLE new_job(id TEXT PRIMARY KEY, notes TEXT) STRICT;
INSERT INTO new_job SELECT {0} FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
"""


def change_key_after_edits(fleet: Fleet, is_control: bool, columns: str = "*") -> None:
    fleet.start_headquarters(SCHEMA)
    fleet.publish_migration(MIRROR_SQL)
    fleet.add_devices("a")
    fleet.execute_sql(
        "hq", "DELETE FROM job WHERE id = 'a'; UPDATE job SET notes = 'seal'; INSERT INTO job VALUES ('c', 'hose')"
    )
    if is_control:
        fleet.sync_all()
    fleet.publish_migration(REBUILD_SQL.format(columns))
    fleet.sync_all()
    for table_name in ("job", "local_copy"):
        fleet.check_all_devices(f"SELECT * FROM {table_name} ORDER BY id", [("b", "seal"), ("c", "hose")])


if __name__ == "__main__":
    run_scenario(change_key_after_edits)
