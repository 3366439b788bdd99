#!/usr/bin/env python3
"""One sync fires a laptop's triggers for the edits that preceded a key change, and keeps the laptop's own remarks.

The control syncs between the edits and the migration.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import HEADQUARTERS, Fleet, run_scenario

MIRROR_SQL = """
CREATE TABLE local_copy(id PRIMARY KEY, notes, remark);
INSERT INTO local_copy SELECT id, notes, NULL FROM job;
CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_copy VALUES (new.id, new.notes, NULL); END;
CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN UPDATE local_copy SET notes = new.notes WHERE id = old.id; END;
CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN DELETE FROM local_copy WHERE id = old.id; END;
"""
REBUILD_SQL = """
CREATE TABLE new_job(id TEXT PRIMARY KEY, notes TEXT);
INSERT INTO new_job SELECT upper(id), notes FROM job;
DROP TABLE job;
ALTER TABLE new_job RENAME TO job;
UPDATE local_copy SET id = upper(id);
"""


def change_key_after_edits(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE job(id TEXT PRIMARY KEY, notes TEXT); INSERT INTO job VALUES ('a', 'pump'), ('b', 'valve')"
    )
    fleet.publish_migration(MIRROR_SQL)
    fleet.add_devices("laptop")
    fleet.execute_sql("laptop", "UPDATE local_copy SET remark = 'call first'")
    fleet.execute_sql(
        HEADQUARTERS,
        "DELETE FROM job WHERE id = 'a'; UPDATE job SET notes = 'seal'; INSERT INTO job VALUES ('c', 'hose')",
    )
    if is_control:
        fleet.sync_all()
    fleet.publish_migration(REBUILD_SQL)
    fleet.sync_device("laptop")
    fleet.check_all_devices("SELECT * FROM job ORDER BY id", [("B", "seal"), ("C", "hose")])
    fleet.check_all_devices("SELECT * FROM local_copy ORDER BY id", [("B", "seal", "call first"), ("C", "hose", None)])


run_scenario(change_key_after_edits)
