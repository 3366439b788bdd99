#!/usr/bin/env python3
"""P9, R1: a date that a user has entered is listed if it loses, however a trigger spells its condition or offset.

Ana and Ben each set one date of three tables offline, and fire no trigger. Trigger: the conditions have no string or
number literal, and the offset is arithmetic. The control has equivalent triggers with literals and a modifier.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from fleet import Fleet, check_equal, run_scenario

TABLE_SQL = """
CREATE TABLE {table}(id INTEGER PRIMARY KEY, is_done INTEGER, event_time INTEGER);
INSERT INTO {table} VALUES (1, 1, 0);
CREATE TRIGGER date_{table} AFTER UPDATE OF is_done ON {table} {condition} BEGIN
  UPDATE {table} SET event_time = {expression} WHERE id = new.id;
END;
"""
TRIGGER_CLAUSES = {
    "invoice": ("", "unixepoch() + 30 * 86400"),
    "job": ("WHEN new.is_done AND NOT old.is_done", "unixepoch()"),
    "visit": ("WHEN old.is_done IS NULL AND new.is_done IS NOT NULL", "unixepoch()"),
}
CONTROL_CLAUSES = {
    "invoice": ("", "unixepoch('now', '+30 days')"),
    "job": ("WHEN new.is_done = 1 AND old.is_done = 0", "unixepoch()"),
    "visit": ("WHEN old.is_done IS NULL AND new.is_done >= 0", "unixepoch()"),
}


def overwrite_event_times(fleet: Fleet, is_control: bool) -> None:
    clauses = CONTROL_CLAUSES if is_control else TRIGGER_CLAUSES
    fleet.start_headquarters(
        "".join(
            TABLE_SQL.format(table=table, condition=condition, expression=expression)
            for table, (condition, expression) in clauses.items()
        )
    )
    fleet.add_devices("ana", "ben")
    for site, event_time in ("ana", 1000), ("ben", 2000):
        fleet.execute_sql(site, "".join(f"UPDATE {table} SET event_time = {event_time};" for table in clauses))
    fleet.sync_all()
    conflicts = fleet.query_rows("ana", "SELECT table_name, lost_value FROM syncline_conflicts ORDER BY 1")
    check_equal(conflicts, [(table, 1000) for table in clauses], "Ana's conflicts")


run_scenario(overwrite_event_times)
