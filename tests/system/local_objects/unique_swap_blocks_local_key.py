#!/usr/bin/env python3
"""P7, MERGE-6: a valid swap of two values merges on a site whose local table has the column as its primary key."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, run_scenario

MIGRATION = """
CREATE TABLE local_route(position INTEGER {0}, stop_id INT);
CREATE TRIGGER local_move AFTER UPDATE ON stop BEGIN UPDATE local_route SET position = new.position WHERE stop_id = new.id; END;
INSERT INTO local_route SELECT position, id FROM stop;
"""


def swap_local_keys(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE stop(id INTEGER PRIMARY KEY, position); INSERT INTO stop VALUES (1, 1), (2, 2)"
    )
    fleet.add_devices("a", "b")
    fleet.publish_migration(MIGRATION.format("UNIQUE" if is_control else "PRIMARY KEY"))
    fleet.sync_all()
    fleet.execute_sql(
        "a", "BEGIN; UPDATE stop SET position = -position; UPDATE stop SET position = 3 + position; COMMIT"
    )
    fleet.sync_device("a")
    fleet.run_command("sync", "b", expected_code=None)
    fleet.check_all_devices("SELECT * FROM local_route ORDER BY position", [(1, 2), (2, 1)])


run_scenario(swap_local_keys)
