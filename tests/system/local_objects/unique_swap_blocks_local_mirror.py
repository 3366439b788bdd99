#!/usr/bin/env python3
"""P7, MERGE-6: a valid swap of two UNIQUE values merges on a site whose local trigger mirrors the column."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_true, run_scenario

MIGRATION = """
CREATE TABLE local_route(stop_id INTEGER PRIMARY KEY, position INT UNIQUE);
CREATE TRIGGER local_route_insert AFTER INSERT ON stop BEGIN INSERT INTO local_route VALUES (new.id, new.position); END;
CREATE TRIGGER local_route_update AFTER UPDATE ON stop BEGIN UPDATE local_route SET position = new.position WHERE stop_id = new.id; END;
INSERT INTO local_route SELECT id, position FROM stop;
"""


def swap_positions(fleet: Fleet, is_control: bool) -> None:
    fleet.start_headquarters(
        "CREATE TABLE stop(id INTEGER PRIMARY KEY, position INT UNIQUE); INSERT INTO stop VALUES (1, 1), (2, 2);"
    )
    fleet.publish_migration(MIGRATION)
    fleet.add_devices("a", "b")
    for stop_id, position in (1, "NULL"), (2, 1), (1, 2):
        fleet.execute_sql("a", f"UPDATE stop SET position = {position} WHERE id = {stop_id}")
        if is_control:  # Otherwise the three statements are pushed together: the trigger.
            fleet.sync_device("a")
            fleet.sync_device("b")
    fleet.sync_device("a")
    result = fleet.run_command("sync", "b", expected_code=None)
    check_true(result.returncode == 0, f"sync b exits {result.returncode}: {result.stderr}")
    fleet.check_all_devices("SELECT * FROM local_route ORDER BY stop_id", [(1, 2), (2, 1)])


run_scenario(swap_positions)
